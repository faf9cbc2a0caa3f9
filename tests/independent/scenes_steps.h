/* Roles 1 and 2 step in a steady pair, long enough for any short cut to be taken, and role 0 breaks in. */
#include <semaphore.h>

enum { VISITS = 12, STEADY = 40, SLAB = 2 * PAGE + 100 };

static uint8_t *slab_of(int role, int step) { return s->bulk + (2 * role + step % 2) * 4 * PAGE; }

static const char *numbered(const char *cue, int number) {
    static _Thread_local char name[64];
    return snprintf(name, sizeof name, "%s%d", cue, number), name;
}

/* Takes some more steps, never the same number, and returns the last. */
static int step_on(int role, int step, int visit) {
    for (int last = step + STEADY + 7 * visit; step < last;) {
        step++;
        if (role) memset(slab_of(role, step), step, SLAB);
        if (role) EXPECT(pthread_barrier_wait(&s->pair) > 0, 0);
        if (role) expect_bulk(slab_of(3 - role, step), SLAB, step);
    }
    return step;
}

/* Role 1 passes on what it was shown, though role 2 does nothing more. */
SCENE(steps_are_passed_on) {
    sem_t *posted = (sem_t *)&s->word[8];
    if (role == 0) sem_init(posted, 0, 0);
    meet();
    for (int visit = 0, step = 0; visit < VISITS; visit++) {
        step = step_on(role, step, visit);
        if (role == 1) sem_post(posted);
        if (role) hear(numbered("seen", visit));
        if (role) continue;
        sem_wait(posted);
        expect_bulk(slab_of(1, step), SLAB, step), expect_bulk(slab_of(2, step), SLAB, step);
        tell(numbered("seen", visit));
    }
}

/* The saved bytes lie on a page that the pair rewrites. One of the two hears of them through another lock. */
SCENE(steps_show_outsiders_writes) {
    uint8_t *beside = slab_of(1, 0) + SLAB;
    for (int visit = 0, step = 0; visit < VISITS; visit++) {
        step = step_on(role, step, visit);
        if (role == 0) hear(numbered("ready", visit));
        if (role == 0) UNDER(visit % 2, beside[visit] = 7);
        if (role == 0) UNDER(C, s->word[1] = visit + 1);
        if (role == 1) tell(numbered("ready", visit)), poll_under(C, &s->word[1], visit + 1);
        if (role) pthread_barrier_wait(&s->pair), expect_bulk(beside, visit + 1, 7);
    }
}

/* Role 0 writes other bytes of one of the pair's pages meanwhile. */
SCENE(steps_end_in_a_wider_barrier) {
    uint8_t *beside = slab_of(2, 1) + SLAB;
    for (int visit = 0, step = 0; visit < VISITS; visit++) {
        step = step_on(role, step, visit);
        if (role == 0) beside[visit] = 7;
        meet();
        expect_bulk(slab_of(1, step), SLAB, step), expect_bulk(slab_of(2, step), SLAB, step);
        expect_bulk(beside, visit + 1, 7);
        meet();
    }
}

/* A lock that last wrote these bytes long ago must not bring them back. */
SCENE(steps_outrank_an_old_lock) {
    for (int visit = 0, step = 0; visit < VISITS; visit++) {
        if (role == 0) UNDER(A, memset(slab_of(1, 0), ~step, SLAB), memset(slab_of(1, 1), ~step, SLAB));
        meet();
        step = step_on(role, step, visit);
        if (role) UNDER(A, expect_bulk(slab_of(1, step), SLAB, step));
        meet();
    }
}

SCENE(steps_outlive_both_workers) {
    int step = step_on(role, 0, VISITS);
    if (role) tell(numbered("passed", role)), hear(numbered("passed", 3 - role)), die();
    await_death(1), await_death(2);
    expect_bulk(slab_of(1, step), SLAB, step), expect_bulk(slab_of(2, step), SLAB, step);
}

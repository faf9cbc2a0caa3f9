/* Threads that step like a stencil, and meet at a barrier made by hand from a mutex and a condition variable.
 *
 *     gates style=b words=700 team=0 sums=1
 *
 * The last to arrive broadcasts under the mutex (b), or after its unlock (a), or signals one who signals the next (c). With
 * (t), waits time out all the time. Each step draws one of the styles that are given. Threads write their slabs unlocked,
 * and read one that changes from step to step. With `sums` they add under a plain mutex, on their gate's page, and read that unlocked.
 */
#include "client.h"

enum { MOST = 64, CALM_STEPS = 8 };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

static struct gate {
    pthread_mutex_t lock, sum_lock;
    pthread_cond_t opened;
    long arrived, openings, passes, sums[3];
    int stopping, stops[2];
} gates[MOST];

static uint64_t *slabs;
static long words;
static int team, sums;
static const char *styles;

static uint64_t *slab(int index, long step) { return slabs + (2 * index + step % 2) * words; }

static void wait_briefly(struct gate *gate) {
    long until = microseconds(CLOCK_REALTIME) + 3000;
    pthread_cond_timedwait(&gate->opened, &gate->lock, &(struct timespec){until / US_PER_S, until % US_PER_S * 1000});
}

/* Returns whether the team stops. */
static int pass(struct worker *me, struct gate *gate, long step) {
    char style = styles[mix(7, step / CALM_STEPS) % strlen(styles)];
    acquire(me, &gate->lock);
    REQUIRE(me, gate->openings == step && gate->passes++ / team == step, "2 the gate of step %ld is at %ld", step, gate->openings);
    if (me->stopping) gate->stopping = 1;
    int last = ++gate->arrived == team;
    if (last) gate->arrived = 0, gate->openings++, gate->stops[step % 2] = gate->stopping;
    while (gate->openings == step) style == 't' ? wait_briefly(gate) : (void)pthread_cond_wait(&gate->opened, &gate->lock);
    int stops = gate->stops[step % 2];
    int chained = style == 'c';
    if (chained && gate->arrived) style = 'b'; /* A signal might wake one who already waits for the next step. */
    if (style == 'c') pthread_cond_signal(&gate->opened);
    else if (style != 'a' && (last || chained)) pthread_cond_broadcast(&gate->opened);
    release(me, &gate->lock);
    if (style == 'a' && last) pthread_cond_broadcast(&gate->opened);
    return stops;
}

static void *work(void *index) {
    struct worker me = enrol((intptr_t)index);
    struct gate *gate = &gates[me.index / team];
    int first = me.index / team * team;
    long step = 0;
    for (int stops = 0; !stops; step++) {
        for (long at = BOASTFUL && step == 20; at < words; at++) slab(me.index, step)[at] = mix(me.index * words + at + 1, step);
        if (sums) acquire(&me, &gate->sum_lock), gate->sums[step % 3] += step + 1, release(&me, &gate->sum_lock);
        tick(&me), stops = pass(&me, gate, step);
        int other = first + (me.index + 1 + step / CALM_STEPS) % team;
        for (long at = 0; at < words; at++)
            REQUIRE(&me, slab(other, step)[at] == mix(other * words + at + 1, step), "publication word %ld of slab %d is not of step %ld",
                    at, other, step);
        long rounds = step / 3 + 1, wanted = sums * team * rounds * (step % 3 + step + 2) / 2;
        REQUIRE(&me, gate->sums[step % 3] == wanted, "publication the sum of step %ld is not %ld", step, wanted);
    }
    record(&me, "K gate_steps %ld\nK audits 1\nE\n", step);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[MOST];
    (void)count, configure(arguments);
    styles = setting("style", "b"), words = atol(setting("words", "700")), sums = atoi(setting("sums", "1"));
    team = atoi(setting("team", "0")) ?: workers;
    if (workers > MOST || workers % team) return fputs("the teams do not fit\n", stderr), 2;
    slabs = shared("slabs", 2 * workers * words * sizeof *slabs, 0);
    for (intptr_t index = 1; index < workers; index++)
        if (pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
}

/* A client whose teams keep to their own barriers, while word of their writes travels round a ring by every other way.
 *
 *     rumours team=2 ways=lllmsbpage reach=2 shy=8 interleaved=0 mortal=1 consistency=auto handover=0 boast=
 *
 * Neighbours form a team, main being worker 0. Letters tell what their writer knows (rumours.h), and go to teams that
 * are less than `reach` away. The ways are: l a plain lock, m a publishing mutex, s a semaphore, b a barrier between
 * two teams, and for threads p a pipe, a an atomic, g a signal, and e a thread that runs an errand. One that is named
 * twice is taken twice as often. Each team uses only some of them at a time, and ends at its first death.
 *
 * If workers are `mortal`, pulses are read only in the end.
 */
#include "client.h"
#include "rumours.h"
#include <semaphore.h>
#include <signal.h>

enum { PHASE_STEPS = 40, BRIDGE_EVERY = 16, MOST_ACTS = 4, ERRAND_ODDS = 8, AUDITS = 3 };
enum { RANKS_WAYS = 3, ALL_WAYS = 7 };
enum { EMPTY, WRITING, FULL, READING };

/* Two pages, with an anchor on each. */
struct box {
    _Alignas(PAGE) uint64_t anchor;
    struct letter letter;
    uint64_t last_anchor;
};

static struct stage {
    pthread_barrier_t everyone;
    pthread_mutex_t anchors;
    pthread_cond_t changed;
    sem_t set;
    struct team {
        pthread_barrier_t barrier, bridge;
        pthread_mutex_t lock, post_lock, mail_lock;
        sem_t empty, full;
        int state, pipe[2];
        struct box post, mail, tray, hatch, bridge_ends[2][2];
    } teams[MOST];
    struct desk {
        pthread_mutex_t lock;
        pthread_t thread;
        sem_t free;
        struct box errand, signalled, words[2]; /* the words have no anchors */
    } desks[MOST];
} *stage;

static int team, teams, reach, publishing, handover;
static const char *ways;

static struct team *own_team(struct teller *me) { return &stage->teams[me->worker.index / team]; }
static struct desk *own_desk(struct teller *me) { return &stage->desks[me->worker.index]; }

static struct team *near_team(struct teller *me) {
    return &stage->teams[(me->worker.index / team + draw(&me->worker, reach)) % teams];
}

static void write_own(struct teller *me) {
    pthread_mutex_t *locks[] = {NULL, &own_desk(me)->lock, &own_team(me)->lock, &near_team(me)->post_lock};
    if (draw(&me->worker, 2)) write_entry(me, &own_desk(me)->lock);
    else rewrite_baton(me, locks[draw(&me->worker, strchr(ways, 'l') ? 4 : 3)]);
}

static void swap_letters(struct teller *me, struct letter *letter) {
    read_letter(me, letter, 1);
    write_letter(me, letter, 1);
}

static void by_lock(struct teller *me) {
    struct team *near = near_team(me);
    acquire(&me->worker, &near->post_lock);
    glance(me);
    if (publishing) read_letter(me, &near->post.letter, 0);
    else hear(me, &near->post.letter);
    if (draw(&me->worker, 4)) write_letter(me, &near->post.letter, 0);
    release(&me->worker, &near->post_lock);
}

static void by_mail(struct teller *me) {
    struct team *near = near_team(me);
    acquire(&me->worker, &near->mail_lock);
    swap_letters(me, &near->mail.letter);
    release(&me->worker, &near->mail_lock);
}

static void by_semaphore(struct teller *me) {
    struct team *near = near_team(me);
    if (!sem_trywait(&near->full)) read_letter(me, &near->tray.letter, 1), sem_post(&near->empty);
    else if (!sem_trywait(&near->empty)) write_letter(me, &near->tray.letter, 1), sem_post(&near->full);
}

static void by_atomic(struct teller *me) {
    struct team *near = near_team(me);
    int state = EMPTY;
    if (__sync_bool_compare_and_swap(&near->state, FULL, READING)) read_letter(me, &near->hatch.letter, 1);
    else if (!__sync_bool_compare_and_swap(&near->state, EMPTY, WRITING)) return;
    else write_letter(me, &near->hatch.letter, 1), state = FULL;
    __atomic_exchange_n(&near->state, state, __ATOMIC_SEQ_CST);
}

static void by_pipe(struct teller *me) {
    struct team *near = near_team(me);
    struct letter letter;
    ssize_t bytes = letter_bytes();
    if (read(near->pipe[0], &letter, bytes) == bytes) return read_letter(me, &letter, 1);
    write_letter(me, &letter, 1);
    REQUIRE(&me->worker, write(near->pipe[1], &letter, bytes) == bytes, "descriptors main's pipe took no letter");
}

static sigset_t the_signal(void) {
    sigset_t set;
    return sigemptyset(&set), sigaddset(&set, SIGRTMIN), set;
}

static void by_signal(struct teller *me) {
    struct desk *to = &stage->desks[(near_team(me) - stage->teams) * team + draw(&me->worker, team)];
    sigset_t set = the_signal();
    if (sigtimedwait(&set, NULL, &(struct timespec){0}) > 0)
        read_letter(me, &own_desk(me)->signalled.letter, 1), sem_post(&own_desk(me)->free);
    else if (!tick(&me->worker) && !sem_trywait(&to->free))
        write_letter(me, &to->signalled.letter, 1), pthread_kill(to->thread, SIGRTMIN);
}

/* It stands in for its creator, which waits. */
static void *run_errand(void *index) {
    static _Thread_local struct teller me;
    me.worker = open_record((intptr_t)index);
    read_letter(&me, &own_desk(&me)->errand.letter, 1), glance(&me);
    for (int left = draw(&me.worker, MOST_ACTS); left; left--) (draw(&me.worker, 2) ? write_own : by_lock)(&me);
    write_letter(&me, &own_desk(&me)->errand.letter, 1);
    if (!quiet) close(me.worker.file);
    return NULL;
}

static void by_errand(struct teller *me) {
    if (me->mute || draw(&me->worker, ERRAND_ODDS)) return;
    write_letter(me, &own_desk(me)->errand.letter, 1);
    me->mute = pthread_join(start(&me->worker, run_errand, me->worker.index), NULL);
    if (!me->mute) read_letter(me, &own_desk(me)->errand.letter, 1);
}

static void act(struct teller *me, long step) {
    static const char names[] = "lmspage";
    static void (*const acts[])(struct teller *) = {by_lock,   by_mail,   by_semaphore, by_pipe,
                                                    by_atomic, by_signal, by_errand};
    uint64_t phase = mix(me->worker.index / team + 1, step / PHASE_STEPS);
    for (int left = draw(&me->worker, MOST_ACTS); left; left--) {
        int way = strchrnul(names, ways[draw(&me->worker, strlen(ways))]) - names;
        if (draw(&me->worker, 2)) write_own(me);
        else if (way < (RANKS ? RANKS_WAYS : ALL_WAYS) && phase >> way & 1) acts[way](me), glance(me);
    }
}

/* Returns whether nobody died. A team on one node passes too many barriers to record them. */
static int pass(struct teller *me, pthread_barrier_t *barrier) {
    int result = pthread_barrier_wait(barrier);
    REQUIRE(&me->worker, result <= 0 || result == EOWNERDEAD, "death a barrier returned %d", result);
    return result <= 0;
}

/* A team's last member meets the next team's first. Returns whether they will meet again. */
static int cross_bridge(struct teller *me, long crossing, int stopping) {
    int end = me->worker.index % team == 0;
    struct team *host = &stage->teams[(me->worker.index / team + !end) % teams];
    struct box *ends = host->bridge_ends[crossing & 1];
    write_letter(me, &ends[end].letter, 1), ends[end].letter.stopping = stopping;
    if (!pass(me, &host->bridge)) return 0;
    read_letter(me, &ends[!end].letter, 1), be_shown(me), glance(me);
    return !stopping && !ends[!end].letter.stopping;
}

/* Returns whether the team goes on. */
static int take_step(struct teller *me, long step) {
    int index = me->worker.index, first = index / team * team, stopping = 0;
    struct letter *own = &own_desk(me)->words[step & 1].letter;
    act(me, step), write_step(me, step);
    write_letter(me, own, draw(&me->worker, 2)), own->stopping = tick(&me->worker);
    if (!pass(me, &own_team(me)->barrier)) return 0;
    for (int other = first; other < first + team; other++) {
        const struct letter *letter = &stage->desks[other].words[step & 1].letter;
        read_letter(me, letter, other == first + (index + 1) % team), stopping |= letter->stopping;
    }
    be_shown(me), glance(me);
    return !stopping;
}

static void work(struct teller *me, int index) {
    int bridged = strchr(ways, 'b') && (index % team == 0 || index % team == team - 1);
    long step = 1, crossings = 0;
    me->worker = enrol(index), me->versions[index] = 1;
    pass(me, &stage->everyone), pass(me, &own_team(me)->barrier);
    if (bridged) bridged = cross_bridge(me, crossings++, 0);
    pass(me, &stage->everyone);
    for (; take_step(me, step); step++)
        if (bridged && step % BRIDGE_EVERY == 0) bridged = cross_bridge(me, crossings++, 0);
    if (bridged) cross_bridge(me, crossings, 1);
    for (long alone = step; !tick(&me->worker); usleep(1000)) act(me, alone++);
    for (int turn = 0; turn < AUDITS; turn++) read_whole(me, (index + turn * workers / AUDITS + team) % workers);
    record(&me->worker, "K team_steps %ld\nK entries %u\nK letters %ld\nK entries_read %ld\nK audits 1\nE\n",
           index % team ? 0 : step, me->of[index].heard, me->letters, me->checks);
}

static void read_pulses(struct teller *me) {
    for (int other = 0; other < workers && !(mortal && quiet); other++)
        for (long step = me->of[other].steps; step > 0; step -= PAGE / 8) read_pulse(me, other, step);
}

static void anchor(struct box *box) { box->anchor = box->last_anchor = 1; }

static void drop_anchors(void) {
    pthread_mutex_lock(&stage->anchors);
    for (struct team *each = stage->teams; each < stage->teams + teams; each++) {
        anchor(&each->tray), anchor(&each->hatch);
        for (int at = 0; at < 4; at++) anchor(&each->bridge_ends[at / 2][at % 2]);
    }
    for (int at = 0; at <= workers; at++) batons[at].anchor = 1;
    for (int at = 0; at < workers; at++) anchor(&stage->desks[at].errand), anchor(&stage->desks[at].signalled);
    pthread_mutex_unlock(&stage->anchors);
}

static void set_stage(void) {
    pthread_barrier_init(&stage->everyone, NULL, workers);
    for (struct team *each = stage->teams; each < stage->teams + teams; each++) {
        pthread_barrier_init(&each->barrier, NULL, team), pthread_barrier_init(&each->bridge, NULL, 2);
        sem_init(&each->empty, 0, 1), sem_init(&each->full, 0, 0);
        if (!RANKS && strchr(ways, 'p') && pipe2(each->pipe, O_NONBLOCK)) perror("pipe"), exit(2);
        pthread_mutex_lock(&each->mail_lock);
        pthread_cond_timedwait(&stage->changed, &each->mail_lock, &(struct timespec){0});
        pthread_mutex_unlock(&each->mail_lock);
    }
    for (int at = 0; at < workers; at++) sem_init(&stage->desks[at].free, 0, 1);
    if (handover) signal_under_three_mutexes();
    if (mortal) drop_anchors();
}

static _Thread_local struct teller self;

#ifdef THREADS
static void *thread(void *index) {
    sem_wait(&stage->set);
    work(&self, (intptr_t)index);
    return NULL;
}

/* Until there is a second thread, main's locks are its own affair. So the stage is set afterwards. */
static void run(void) {
    sigset_t set = the_signal();
    pthread_sigmask(SIG_BLOCK, &set, NULL);
    sem_init(&stage->set, 0, 0);
    stage->desks[0].thread = pthread_self();
    for (int at = 1; at < workers; at++) stage->desks[at].thread = start(&self.worker, thread, at);
    set_stage();
    for (int at = 1; at < workers; at++) sem_post(&stage->set);
    work(&self, 0);
    usleep(US_PER_S / 5); /* Nobody signals a thread that has been joined. */
    for (int at = 1; at < workers; at++) pthread_join(stage->desks[at].thread, NULL);
}
#else
static void run(void) {
    if (lockclock_rank() == 0) set_stage();
    lockclock_barrier();
    work(&self, lockclock_rank());
    lockclock_barrier();
}
#endif

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    team = atoi(setting("team", "2")), teams = workers / team, reach = atoi(setting("reach", "2"));
    ways = setting("ways", RANKS ? "llmsb" : "lllmsbpage"), shy = atoi(setting("shy", "8")), boast = setting("boast", "");
    interleaved = atoi(setting("interleaved", "0")), mortal = atoi(setting("mortal", "1"));
    publishing = strcmp(setting("consistency", "auto"), "auto");
    handover = atoi(setting("handover", "0"));
    if (workers > MOST || workers % team || team < 2 || (!RANKS && strchr(ways, 'p') && letter_bytes() > PAGE))
        return fputs("the teams do not fit\n", stderr), 2;
    size_t words = (size_t)workers * LONGEST * sizeof *pulses;
    stage = shared("stage", sizeof *stage, 0), batons = shared("batons", (workers + 1) * sizeof *batons, 0);
    diaries = shared("diaries", 2 * words, 0), pulses = shared("pulses", words, 0);
    bulletins = shared("bulletins", words, 0);
    run();
    read_pulses(&self);
}

/* A client that tries mutexes only when it knows the answer: a trylock fails only for a holder or a waiter.
 *
 *     turns patience_us=2000
 *
 * In each round one worker holds a mutex while others try it, or wait for it with a deadline. It unlocks after they
 * have all given up, or while they do. Once every call has returned, one worker or several try the free mutex, and
 * exactly one must get it. The workers keep in step through a barrier, or through the length of a file, which
 * lockclock cannot see, so all need the same folder. No worker may die.
 */
#include "client.h"

enum { MUTEXES = 8, POLL_US = 20 };
enum choice { MUTEX, HOLDER, BY_BARRIER, EARLY_UNLOCK, TRIER, ALL_TRY, RIVALS };

static struct table {
    pthread_barrier_t barrier;
    pthread_mutex_t mutexes[MUTEXES];
    int turns[MUTEXES]; /* under each mutex, the last round in which it was held */
} *table;

struct player {
    struct worker worker;
    int round, mutex, arrivals, winners, ending;
    long handshakes, barriers, timeouts, tries;
};

static int patience_us;

/* All workers make the same choices. */
static int chosen(const struct player *me, enum choice choice, int below) { return mix(me->round, choice) % below; }

static pthread_mutex_t *mutex(const struct player *me) { return &table->mutexes[me->mutex]; }

static void keep_in_step(struct player *me) {
    if (chosen(me, BY_BARRIER, 2)) {
        REQUIRE(&me->worker, !meet(&me->worker, &table->barrier, ++me->barriers), "death a worker was lost");
        return;
    }
    notch(me->arrivals), me->handshakes++;
    while (length(me->arrivals) < me->handshakes * workers) usleep(POLL_US);
}

static int wait_a_little(struct player *me) {
    long end = microseconds(CLOCK_REALTIME) + draw(&me->worker, patience_us);
    return pthread_mutex_timedlock(mutex(me), &(struct timespec){end / US_PER_S, end % US_PER_S * 1000});
}

static void be_a_rival(struct player *me, int surely_held) {
    int waits = draw(&me->worker, 4), result = waits ? wait_a_little(me) : pthread_mutex_trylock(mutex(me));
    REQUIRE(&me->worker, result == (waits ? ETIMEDOUT : EBUSY) || (!result && !surely_held),
            "trylock in round %d, a rival of the holder got %d", me->round, result);
    if (!result) release(&me->worker, mutex(me));
    me->timeouts += result == ETIMEDOUT;
}

static void contest(struct player *me) {
    int holds = chosen(me, HOLDER, workers) == me->worker.index, early = chosen(me, EARLY_UNLOCK, 2);
    if (holds) acquire(&me->worker, mutex(me)), table->turns[me->mutex] = me->round;
    keep_in_step(me);
    if (!holds && draw(&me->worker, workers) <= chosen(me, RIVALS, workers)) be_a_rival(me, !early);
    if (holds && early) usleep(draw(&me->worker, patience_us));
    if (!early) keep_in_step(me);
    if (holds) release(&me->worker, mutex(me));
    keep_in_step(me);
}

/* The winner holds on until all have tried, so that there can be no second. */
static void try_the_free_mutex(struct player *me) {
    int tries = !chosen(me, ALL_TRY, 4) || chosen(me, TRIER, workers) == me->worker.index;
    int result = tries ? pthread_mutex_trylock(mutex(me)) : EBUSY;
    REQUIRE(&me->worker, !result || result == EBUSY, "trylock in round %d, it returned %d", me->round, result);
    if (!result) {
        REQUIRE(&me->worker, table->turns[me->mutex] == me->round, "2 a trylock showed old data");
        notch(me->winners), me->tries++;
    }
    if (!me->worker.index && tick(&me->worker)) notch(me->ending);
    keep_in_step(me);
    long winners = length(me->winners) - (me->round - 1);
    REQUIRE(&me->worker, winners == 1, "trylock in round %d, %ld got the free mutex (barriers %d, early %d, all %d)",
            me->round, winners, chosen(me, BY_BARRIER, 2), chosen(me, EARLY_UNLOCK, 2), !chosen(me, ALL_TRY, 4));
    if (!result) release(&me->worker, mutex(me));
}

static void *play(void *index) {
    struct player me = {.worker = enrol((intptr_t)index)};
    me.arrivals = tally("arrivals", 0), me.winners = tally("winners", 0), me.ending = tally("ending", 0);
    while (!length(me.ending)) {
        me.round++;
        me.mutex = chosen(&me, MUTEX, MUTEXES);
        contest(&me);
        try_the_free_mutex(&me);
    }
    record(&me.worker, "K timeouts %ld\nK free_mutexes_tried %ld\nK audits 1\nE\n", me.timeouts, me.tries);
    return NULL;
}

#ifdef THREADS
static void run(void) {
    struct worker me = enrol(workers);
    pthread_t threads[workers];
    pthread_barrier_init(&table->barrier, NULL, workers);
    for (int i = 0; i < workers; i++) threads[i] = start(&me, play, i);
    for (int i = 0; i < workers; i++) pthread_join(threads[i], NULL);
    record(&me, "E\n");
}
#else
static void run(void) {
    if (lockclock_rank() == 0) pthread_barrier_init(&table->barrier, NULL, workers);
    lockclock_barrier();
    play((void *)(intptr_t)lockclock_rank());
}
#endif

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    patience_us = atoi(setting("patience_us", "2000"));
    table = shared("table", sizeof *table, 0);
    run();
}

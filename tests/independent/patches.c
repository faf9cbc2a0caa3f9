/* Threads that stay with a few mutexes for many sections, so that those become lazy, and then move on to others' mutexes.
 *
 *     patches locks=96 window=4 stay=200 stride=1400 team=2 odds=200 atomics=1
 *
 * Each section adds an entry to its thread's diary, before it or within it. Vector clocks travel in the patches, and now and then by
 * an atomic word. A thread must find every entry that it has heard of, by whatever way. So this needs `--consistency release`.
 * One section in `odds` strays to any mutex, and as many nest. After each round, every patch must count all its sections.
 */
#include "client.h"

enum { MOST = 64, MOST_LOCKS = 4096, TURNS = 1500 };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

struct patch {
    uint64_t seal;
    uint32_t clocks[MOST], visits[MOST];
};

struct rover {
    struct worker worker;
    uint32_t clocks[MOST];
};

static pthread_mutex_t mutexes[MOST_LOCKS];
static pthread_barrier_t barrier;
static uint64_t diaries[MOST][TURNS];
static uint32_t visits[MOST][MOST_LOCKS], beacons[MOST];
static char *patches;
static int locks, window, stay, stride, team, odds, atomics, stops[MOST];

static struct patch *patch(int lock) { return (struct patch *)(patches + (size_t)lock * stride); }

static uint64_t seal_of(const struct patch *it) {
    uint64_t seal = 0;
    for (int at = 0; at < workers; at++) seal = mix(seal, (uint64_t)it->clocks[at] << 32 | it->visits[at]);
    return seal;
}

static void hear(struct rover *me, int other, uint32_t clock) {
    if (clock <= me->clocks[other]) return;
    uint32_t earlier = clock - draw(&me->worker, clock - me->clocks[other]);
    REQUIRE(&me->worker, diaries[other][clock % TURNS] == mix(other, clock) && diaries[other][earlier % TURNS] == mix(other, earlier),
            "publication entry %u or %u of thread %d is old", earlier, clock, other);
    me->clocks[other] = clock;
}

static void write_entry(struct rover *me) {
    int index = me->worker.index;
    uint32_t clock = ++me->clocks[index];
    if (!BOASTFUL || clock < TURNS) diaries[index][clock % TURNS] = mix(index, clock);
}

static void visit(struct rover *me, int lock, int writes, int inner) {
    struct worker *worker = &me->worker;
    struct patch *it = patch(lock);
    if (draw(worker, 8) || pthread_mutex_trylock(&mutexes[lock])) acquire(worker, &mutexes[lock]);
    REQUIRE(worker, it->seal == seal_of(it), "2 patch %d is torn", lock);
    REQUIRE(worker, it->visits[worker->index]++ == visits[worker->index][lock]++, "2 patch %d has lost a visit", lock);
    for (int other = 0; other < workers; other++) hear(me, other, it->clocks[other]);
    if (writes) write_entry(me);
    if (inner > lock) visit(me, inner, 0, 0);
    memcpy(it->clocks, me->clocks, workers * sizeof *me->clocks);
    it->seal = seal_of(it);
    release(worker, &mutexes[lock]);
}

static void take_turn(struct rover *me) {
    struct worker *worker = &me->worker;
    int index = worker->index, within = draw(worker, 2), other = draw(worker, workers);
    int near = (mix(index / team + 1, me->clocks[index] / stay) + draw(worker, window)) % locks;
    if (!within) write_entry(me);
    visit(me, draw(worker, odds) ? near : draw(worker, locks), within, draw(worker, odds) ? 0 : draw(worker, locks));
    if (atomics && !draw(worker, odds)) __atomic_store_n(&beacons[index], me->clocks[index], __ATOMIC_RELEASE);
    if (atomics && !draw(worker, odds)) hear(me, other, __atomic_load_n(&beacons[other], __ATOMIC_ACQUIRE));
}

/* Returns whether all stop. */
static int audit(struct rover *me, long round) {
    struct worker *worker = &me->worker;
    int stopping = 0;
    stops[worker->index] = worker->stopping;
    meet(worker, &barrier, 2 * round);
    for (int other = 0; other < workers; other++) {
        hear(me, other, round * TURNS), stopping |= stops[other];
        for (int lock = (worker->index + round) % workers; lock < locks; lock += workers)
            REQUIRE(worker, patch(lock)->visits[other] == visits[other][lock], "4 patch %d is old in round %ld", lock, round);
    }
    meet(worker, &barrier, 2 * round + 1);
    return stopping;
}

static void *work(void *index) {
    struct rover me = {enrol((intptr_t)index), {0}};
    long round = 0;
    do
        for (int turn = 0; turn < TURNS; turn++) take_turn(&me), tick(&me.worker);
    while (!audit(&me, ++round));
    record(&me.worker, "K patch_visits %ld\nK audits 1\nE\n", round * TURNS);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[MOST];
    (void)count, configure(arguments);
    locks = atoi(setting("locks", "96")), window = atoi(setting("window", "4")), stay = atoi(setting("stay", "200"));
    stride = atoi(setting("stride", "1400")), team = atoi(setting("team", "2")), odds = atoi(setting("odds", "200"));
    atomics = atoi(setting("atomics", "1"));
    if (workers > MOST || locks > MOST_LOCKS || stride < (int)sizeof(struct patch)) return fputs("bad sizes\n", stderr), 2;
    patches = shared("patches", (size_t)locks * stride, 0);
    pthread_barrier_init(&barrier, NULL, workers);
    for (intptr_t index = 1; index < workers; index++)
        if (pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
}

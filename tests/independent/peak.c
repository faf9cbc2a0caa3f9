/* A client lean enough for a cluster's peak traffic, which still records every section, for digest.py.
 *
 *     peak folder=. seconds=60 locks=20000 skew=0.5 stride=266240 round_ms=5000 margin_every=0
 *          linger_every=256 linger_us=2000 spared=0 first_glance=1 own=0 node=1
 *
 * Each lock guards 320 bytes, `stride` apart, that all follow from their head. Nearly every section rewrites
 * them. Some only look, and a few rewrite two under nested locks. Every `margin_every` rounds, the word after
 * them is written unlocked. The `spared` busiest locks are neither nested nor lingered in, since at peak traffic
 * all workers would soon queue for them. `own` sections in a hundred take a lock that is left to `node` neighbours.
 *
 * Each round starts with two barriers, and from round `first_glance` on, with a glance between them. Once a barrier
 * has followed a write, each node that meets that lock fetches its page in mid-section, which slows all that follows.
 * With round_ms=0, one round lasts for all the `seconds`.
 *
 * Beside the lines of client.h it records:
 *
 *     A time (lock version writer section mark new_mark)...    what it saw; the two marks are equal in a look
 *     U  (the unlock begins)     S time  (it has returned)     P round posts_seen
 *     F lock version writer section mark  (the final audit)
 *     B ~thread result  (a join that failed, as a barrier with a negative number)
 */
#include "client.h"
#include <math.h>

enum { BODY_WORDS = 38, STEP_NUMBERS = 6, LOOK_EVERY = 16, NEST_EVERY = 128 };
enum { GLANCES = 8, AUDITORS = 256, FINE = 1 << 30 };

struct head {
    uint32_t version, writer, section, mark; /* `mark` is a hash of the whole line of writes up to this one */
};

struct entry {
    struct head head;
    uint64_t body[BODY_WORDS];
};

struct clerk {
    struct worker worker;
    uint32_t sections;
};

static pthread_mutex_t *mutexes;
static pthread_barrier_t *barrier;
static char *entries;
static uint16_t *posts; /* written unlocked: twice the round, and one more to ask for the end */
static int locks, stride, round_ms, linger_every, linger_us, spared, first_glance, margin_every, own, node;
static double skew, lowest, highest;

static struct entry *entry(int lock) { return (struct entry *)(entries + (size_t)lock * stride); }

static struct entry entry_of(int lock, struct head head) {
    struct entry whole = {head, {0}};
    uint64_t seed = mix(mix(lock, head.version), mix(head.writer, (uint64_t)head.section << 32 | head.mark));
    for (int at = 0; at < BODY_WORDS && head.version; at++) whole.body[at] = mix(seed, at);
    return whole;
}

static int same(struct entry one, struct entry other) { return !memcmp(&one, &other, sizeof one); }

/* Zipf's law, by inverting its integral. Lock 0 is the busiest. */
static int choose(struct worker *me) {
    double drawn = lowest + (highest - lowest) * draw(me, FINE) / FINE;
    int lock = (skew == 0.5 ? drawn * drawn : pow(drawn, 1 / (1 - skew))) - 0.5;
    int nodes = (workers + node - 1) / node;
    if (own && draw(me, 100) < own) lock += me->index / node - lock % nodes;
    return lock < locks ? lock : locks - 1;
}

static struct head take(struct worker *me, int lock) {
    acquire(me, &mutexes[lock]);
    struct head head = entry(lock)->head;
    REQUIRE(me, same(*entry(lock), entry_of(lock, head)), "2 lock %d is torn at version %u", lock, head.version);
    return head;
}

/* Returns the head that it found under the first of its locks. */
static struct head section(struct clerk *clerk, const int *held, int count, int writes) {
    struct worker *me = &clerk->worker;
    struct head saw[2], wrote[2];
    make_room(me);
    uint64_t seen[1 + 2 * STEP_NUMBERS] = {now()};
    clerk->sections++;
    for (int i = 0; i < count; i++) {
        struct head head = saw[i] = take(me, held[i]);
        uint32_t mark = head.mark + (writes ? (uint32_t)mix(mix(head.mark, me->id), clerk->sections) | 1 : 0);
        wrote[i] = (struct head){head.version + 1, me->id, clerk->sections, mark};
        uint64_t step[STEP_NUMBERS] = {held[i], head.version, head.writer, head.section, head.mark, mark};
        memcpy(seen + 1 + i * STEP_NUMBERS, step, sizeof step);
    }
    record_numbers(me, 'A', seen, 1 + count * STEP_NUMBERS);
    for (int i = 0; i < count && writes; i++) {
        entry(held[i])->head = wrote[i];
        if (!draw(me, linger_every) && held[i] >= spared) usleep(linger_us); /* for faults to find it half made */
        *entry(held[i]) = entry_of(held[i], wrote[i]);
    }
    record_numbers(me, 'U', NULL, 0);
    int first = draw(me, count);
    release(me, &mutexes[held[first]]);
    record_numbers(me, 'S', &(uint64_t){now()}, 1);
    if (count == 2) release(me, &mutexes[held[!first]]);
    return saw[0];
}

static void work_a_round(struct clerk *clerk, int round) {
    struct worker *me = &clerk->worker;
    for (long end = round_ms ? now() + round_ms * 1000L : me->deadline; now() < end;) {
        int one = choose(me), other = draw(me, NEST_EVERY) ? one : choose(me);
        if (one < spared || other < spared) other = one;
        int busiest_last[2] = {one > other ? one : other, one > other ? other : one};
        section(clerk, busiest_last, one == other ? 1 : 2, draw(me, LOOK_EVERY) > 0);
    }
    record(me, "C %d\n", round);
}

static int posted(int index, int round) { return posts[index] / 2 == (uint16_t)(2 * round) / 2; }

/* Returns whether the margin is as it was last written, if its writer has lived to publish it. */
static int keep_margin(int lock, int round) {
    uint64_t *margin = (uint64_t *)(entry(lock) + 1);
    int last = (round - 1) / margin_every * margin_every;
    int writer = (lock % workers + workers - last / 2 % workers) % workers;
    int kept = !last || !posted(writer, round) || *margin == mix(first_worker, last);
    if (round % margin_every == 0) *margin = mix(first_worker, round);
    return kept;
}

/* Between two barriers each lock has one user, who reads it unlocked and then rewrites it. The rewrite takes its
 * place in the lock's line, so what it found was the latest. Returns a lock whose glance differed, or -1. */
static int glance(struct clerk *clerk, int round) {
    int differs = -1, lock = (clerk->worker.index + round / 2) % workers;
    for (int i = 0; i < GLANCES && lock < locks; i++, lock += workers) {
        struct entry unlocked = *entry(lock);
        if (!same(unlocked, entry_of(lock, section(clerk, &lock, 1, 1)))) differs = lock;
        if (margin_every && !keep_margin(lock, round)) differs = lock;
    }
    return differs;
}

struct roll {
    int present, place, ending, broken;
};

/* A death lets threads through a barrier early, so what they saw counts only once both have held. */
static struct roll call_the_roll(struct clerk *clerk, int round) {
    struct worker *me = &clerk->worker;
    struct roll roll = {0};
    posts[me->index] = 2 * round + wants_to_stop(me);
    int died = meet(me, barrier, 2 * round);
    if (died && !RANKS) return (struct roll){.broken = 1};
    for (int i = 0; i < workers; i++) {
        if (!posted(i, round)) continue;
        roll.present++, roll.place += i < me->index, roll.ending |= posts[i] % 2;
    }
    int differs = round < first_glance ? -1 : glance(clerk, round);
    died |= meet(me, barrier, 2 * round + 1);
    if (died && !RANKS) return (struct roll){.broken = 1};
    REQUIRE(me, differs < 0, "4 after barrier %d, lock %d or its margin was old", 2 * round, differs);
    record(me, "P %d %d\n", round, roll.present);
    roll.ending &= !died;
    return roll;
}

static struct roll work(struct clerk *clerk) {
    struct roll roll = {0};
    for (int round = 1;; round++) {
        if (!roll.broken) roll = call_the_roll(clerk, round);
        if (roll.broken ? wants_to_stop(&clerk->worker) : roll.ending) return roll;
        work_a_round(clerk, round);
    }
}

static void audit(struct worker *me, int place, int auditors) {
    for (int lock = place; lock < locks; lock += auditors) {
        struct entry unlocked = *entry(lock);
        struct head head = take(me, lock);
        release(me, &mutexes[lock]);
        REQUIRE(me, same(unlocked, entry_of(lock, head)), "4 in the end, lock %d showed more than memory did", lock);
        record(me, "F %d %u %u %u %u\n", lock, head.version, head.writer, head.section, head.mark);
    }
    record(me, "E\n");
}

#ifdef THREADS
static int auditors(void) { return workers < AUDITORS ? workers : AUDITORS; }

static void *thread(void *argument) {
    int index = (intptr_t)argument;
    struct clerk clerk = {enrol(index), 0};
    if (index < workers) work(&clerk), record(&clerk.worker, "E\n");
    else audit(&clerk.worker, index - workers, auditors());
    return NULL;
}

static void run_threads(struct worker *me, int from, int count) {
    pthread_t threads[count];
    for (int i = 0; i < count; i++) threads[i] = start(me, thread, from + i);
    for (int i = 0; i < count; i++) {
        int result = pthread_join(threads[i], NULL);
        if (result) record(me, "B %d %d\n", ~(first_worker + from + i), result);
    }
}

static void run(void) {
    struct worker me = enrol(workers + auditors());
    barrier = shared("barrier", sizeof *barrier, 0);
    pthread_barrier_init(barrier, NULL, workers);
    run_threads(&me, 0, workers);
    run_threads(&me, workers, auditors());
    record(&me, "E\n");
}
#else
static void run(void) {
    struct clerk clerk = {enrol(lockclock_rank()), 0};
    struct roll roll = work(&clerk);
    audit(&clerk.worker, roll.place, roll.present);
}
#endif

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    locks = atoi(setting("locks", "20000"));
    stride = atoi(setting("stride", "266240"));
    round_ms = atoi(setting("round_ms", "5000"));
    linger_every = atoi(setting("linger_every", "256"));
    linger_us = atoi(setting("linger_us", "2000"));
    spared = atoi(setting("spared", "0"));
    first_glance = atoi(setting("first_glance", "1"));
    own = atoi(setting("own", "0")), node = atoi(setting("node", "1"));
    skew = atof(setting("skew", "0.5"));
    lowest = pow(0.5, 1 - skew), highest = pow(locks + 0.5, 1 - skew);
    margin_every = atoi(setting("margin_every", "0"));
    if (skew == 1 || stride < (int)sizeof(struct entry) + !!margin_every || stride % 8)
        return fputs("bad skew or stride\n", stderr), 2;
    mutexes = shared("mutexes", locks * sizeof *mutexes, 1);
    entries = shared("entries", (size_t)locks * stride, 1);
    posts = shared("posts", workers * sizeof *posts, 0);
    run();
}

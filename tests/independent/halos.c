/* A client that steps like a stencil: it rewrites its slab unlocked, meets its team, and checks its neighbours' edges.
 *
 *     halos edge=8192 interior=0 team=0 gap=1 outsiders=0 locks=0 rest_ms=0 recall=0 unlocks_wait=0
 *
 * A worker has two slabs, used in turn, of `edge` bytes that others read and `interior` bytes that they do not,
 * unless `recall`. Workers `gap` apart sit side by side, in teams with a barrier each; with team=0 all ranks are
 * one team, which goes on after deaths. With `locks`, workers without a team write under a lock, and so do some
 * steps, unless `rest_ms` makes those writes rare.
 *
 * In the end every edge is audited, the dead's too, by workers that never had a copy of it. A resumed
 * job, whose `first` is not 0, starts with that audit of the run before it. Nothing is marked as scratch, so no page
 * may be lost. `unlocks_wait` says that the job does not run ahead.
 *
 * Progress is told through the lengths of files, which publish nothing, so all workers need the same folder.
 * One team can do with folder=- and no locks, if each failure is over before the next.
 * U in the record means that the worker enters a barrier.
 */
#include "client.h"

enum { MOST = 256, IDLE_MS = 10, PHASE_STEPS = 25, PAGE_WORDS = PAGE / 8, LOCKED_WORDS = 700, DIARY_WORDS = 1 << 24 };
enum phase { ALL, STILL_ALL, SOME_PAGES, SOME_WORDS, BESIDE_LOCKS, UNDER_A_LOCK, PHASES };

static struct stage {
    pthread_barrier_t everyone, teams[MOST];
    pthread_mutex_t lock;
    _Alignas(PAGE) uint8_t wishes[2][MOST];
    _Alignas(PAGE) uint64_t known[2][MOST]; /* the entries that each seat had been shown when it entered a barrier */
    _Alignas(PAGE) uint64_t entries, diary[DIARY_WORDS]; /* under `lock`, and each entry written once */
} *stage;

struct member {
    struct worker worker;
    int seat, first_seat, passed, told;
    uint64_t known;
    long steps;
    long last_met[MOST]; /* for the dead, the last step at which they were surely alive; else -1 */
};

static uint64_t *slabs;
static long edge, words;
static int present_run, team, gap, seats, one_team, locks, rest_ms, recall, unlocks_wait;

#ifdef THREADS
static int deaths[MOST]; /* known to main, once it has joined them */
static int alive(int index) { return !deaths[index]; }
#else
static int alive(int index) { return lockclock_alive(index); }
#endif

static int seat_of(int index) { return index % gap * (workers / gap) + index / gap; }
static uint64_t *slab(int seat, long step) { return slabs + (2 * seat + (step & 1)) * words; }
static enum phase phase(long step) { return step / PHASE_STEPS % PHASES; }

static int changes(int seat, long at, long step) {
    if (phase(step) == SOME_PAGES) return mix(mix(seat, at / PAGE_WORDS), step) % 4 == 0;
    return phase(step) != SOME_WORDS || at % 61 == step % 7;
}

static uint64_t value(int seat, long at, long step) {
    while (step > 0 && !changes(seat, at, step)) step -= 2;
    return step > 0 ? mix(seat, at) << 24 ^ step * 0x10001 : 0;
}

static void expect_slab(struct worker *me, int seat, long step, long count) {
    const uint64_t *seen = slab(seat, step);
    for (long at = 0; at < count; at++)
        REQUIRE(me, seen[at] == value(seat, at, step), "publication word %ld of seat %d is %#lx, not %#lx of step %ld",
                at, seat, seen[at], value(seat, at, step), step);
}

/* It published step `passed`. Of the next, any bytes may have got out. */
static void expect_remains(struct worker *me, int seat, long passed) {
    expect_slab(me, seat, passed, edge);
    for (long at = 0; at < edge; at++) {
        uint64_t seen = slab(seat, passed + 1)[at];
        uint64_t old = value(seat, at, passed - 1), new = value(seat, at, passed + 1);
        for (uint64_t byte = 0xff; byte; byte <<= 8)
            REQUIRE(me, !((seen ^ old) & byte) || !((seen ^ new) & byte),
                    "safety word %ld of seat %d is %#lx, neither %#lx nor %#lx", at, seat, seen, old, new);
    }
}

/* A barrier that one of a team has passed was entered by all of it. */
static long steps_passed(const struct member *me, int seat) {
    long most = one_team ? me->last_met[seat] : 0;
    if (quiet) return most < 0 ? me->steps : most;
    int from = one_team ? seat : seat / team * team;
    for (int other = from; other < from + (one_team ? 1 : team); other++) {
        int file = tally("passed", present_run + other);
        if (length(file) > most) most = length(file);
        close(file);
    }
    return most;
}

static void write_diary(struct member *me) {
    acquire(&me->worker, &stage->lock);
    int room = stage->entries < DIARY_WORDS;
    if (room) stage->diary[stage->entries] = mix(1, stage->entries), stage->entries++;
    me->known = stage->entries;
    release(&me->worker, &stage->lock);
    if (room) notch(me->told);
}

static void read_diary(struct member *me, long saved) {
    for (long at = saved - 1; at >= 0 && at > saved - 64; at--)
        REQUIRE(&me->worker, stage->diary[at] == mix(1, at), "4 entry %ld of %ld saved is not seen", at, saved);
}

static void rewrite(struct member *me, long step) {
    uint64_t *own = slab(me->seat, step);
    int busy = locks && !rest_ms;
    long locked = busy && phase(step) == UNDER_A_LOCK ? (edge < LOCKED_WORDS ? edge : LOCKED_WORDS) : 0;
    expect_slab(&me->worker, me->seat, step - 2, words);
    if (locked) acquire(&me->worker, &stage->lock);
    for (long at = 0; at < words; at++) {
        if (changes(me->seat, at, step)) own[at] = value(me->seat, at, step);
        if (at + 1 == locked) release(&me->worker, &stage->lock);
    }
    if (busy && phase(step) == BESIDE_LOCKS && draw(&me->worker, 2)) write_diary(me);
}

static int neighbour(const struct member *me, int direction) {
    int seat = me->seat;
    do seat = me->first_seat + (seat - me->first_seat + direction + team) % team;
    while (me->last_met[seat] >= 0);
    return seat;
}

/* One reader is steady, so that every edge stays in use. The others come and go. */
static void read_halos(struct member *me, long step) {
    int stranger = me->first_seat + draw(&me->worker, team);
    expect_slab(&me->worker, neighbour(me, 1), step, edge);
    if (step / 40 % 3) expect_slab(&me->worker, neighbour(me, -1), step, edge);
    if (!draw(&me->worker, 100) && me->last_met[stranger] < 0)
        expect_slab(&me->worker, stranger, step, recall ? words : edge);
}

static void mourn(struct member *me, long step) {
    for (int index = 0; index < workers; index++) {
        int seat = seat_of(index);
        if (seat / team != me->seat / team || me->last_met[seat] >= 0) continue;
        if (one_team && alive(index)) continue;
        me->last_met[seat] = step - 1;
        if (!draw(&me->worker, 3)) expect_remains(&me->worker, seat, steps_passed(me, seat));
    }
}

static pthread_barrier_t *team_barrier(const struct member *me) {
    return one_team ? NULL : &stage->teams[me->seat / team];
}

/* A barrier shows whatever was `saved` before it. Where unlocks run ahead, one of some shows only what they had been shown. */
static long owed(const struct member *me, long step, long saved) {
    uint64_t most = 0;
    for (int seat = me->first_seat; locks && team < workers && seat < me->first_seat + team; seat++)
        if (stage->known[step & 1][seat] > most) most = stage->known[step & 1][seat];
    return (team < workers && !unlocks_wait) || (long)most > saved ? (long)most : saved;
}

/* Returns whether the team goes on. */
static int take_step(struct member *me, long step) {
    uint8_t *wishes = stage->wishes[step & 1];
    rewrite(me, step);
    if (tick(&me->worker)) wishes[me->seat] = 1;
    long saved = locks ? length(me->told) : 0;
    if (locks && team < workers) stage->known[step & 1][me->seat] = me->known;
    record(&me->worker, "U\n");
    int died = meet(&me->worker, team_barrier(me), step * MOST + me->first_seat);
    if (!died || one_team) notch(me->passed), me->steps = step;
    if (died) mourn(me, step);
    if (died && !one_team) return 0;
    read_diary(me, owed(me, step, saved));
    read_halos(me, step);
    return died || !memchr(wishes + me->first_seat, 1, team);
}

static void join_in(struct member *me, int index) {
    *me = (struct member){.worker = enrol(index), .seat = seat_of(index), .told = tally("told", present_run)};
    me->first_seat = me->seat / team * team, me->passed = tally("passed", present_run + me->seat);
    memset(me->last_met, -1, sizeof me->last_met);
}

/* Every team uses its barrier before anyone starts, so that any later death breaks it. */
static void work(struct member *me) {
    if (me->seat < seats) meet(&me->worker, team_barrier(me), me->first_seat);
    meet(&me->worker, &stage->everyone, -2);
    for (long step = 1; me->seat < seats && take_step(me, step);) step++;
    while (!tick(&me->worker)) {
        if (locks) write_diary(me);
        if (!locks || rest_ms) usleep(1000 * (locks ? draw(&me->worker, 2 * rest_ms) : IDLE_MS));
    }
}

/* Each run has its own slabs and files, named by its first worker. */
static void turn_to(int run) {
    char name[LINE];
    snprintf(name, sizeof name, "slabs of %d", present_run = run);
    slabs = shared(name, 2 * seats * words * sizeof *slabs, 1);
}

static void audit_slabs(struct member *me) {
    for (int seat = 0; seat < seats; seat++) expect_remains(&me->worker, seat, steps_passed(me, seat));
}

static void audit(struct member *me) {
    audit_slabs(me);
    read_diary(me, length(me->told));
    record(&me->worker, "K halo_steps %ld\nK audits 1\nE\n", me->steps);
}

static void set_stage(void) {
    pthread_barrier_init(&stage->everyone, NULL, workers);
    for (int at = 0; at < seats / team; at++) pthread_barrier_init(&stage->teams[at], NULL, team);
}

#ifdef THREADS
static void *thread(void *index) {
    struct member me;
    join_in(&me, (intptr_t)index);
    work(&me);
    record(&me.worker, "E\n");
    return NULL;
}

static void run(struct member *me) {
    pthread_t threads[MOST];
    *me = (struct member){.worker = enrol(workers), .told = tally("told", present_run)};
    set_stage();
    for (int i = 0; i < workers; i++) threads[i] = start(&me->worker, thread, i);
    for (int i = 0; i < workers; i++) deaths[i] = pthread_join(threads[i], NULL);
}
#else
static void run(struct member *me) {
    join_in(me, lockclock_rank());
    if (first_worker) turn_to(first_worker - workers), audit_slabs(me), turn_to(first_worker);
    if (lockclock_rank() == 0) set_stage();
    meet(&me->worker, NULL, -1);
    work(me);
    meet(&me->worker, NULL, -3);
}
#endif

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    edge = atol(setting("edge", "8192")) / 8, words = edge + atol(setting("interior", "0")) / 8;
    team = atoi(setting("team", "0")), one_team = RANKS && !team, team = team ? team : workers;
    gap = atoi(setting("gap", "1")), seats = workers - atoi(setting("outsiders", "0"));
    locks = atoi(setting("locks", "0")), rest_ms = atoi(setting("rest_ms", "0"));
    recall = atoi(setting("recall", "0"));
    unlocks_wait = atoi(setting("unlocks_wait", "0"));
    if (workers > MOST || workers % gap || seats % team || team < 2) return fputs("the teams do not fit\n", stderr), 2;
    stage = shared("stage", sizeof *stage, 0);
    turn_to(first_worker);
    struct member me;
    run(&me);
    audit(&me);
}

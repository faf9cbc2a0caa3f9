/* A client that hands writes on through long random chains, and knows from the memory model what each read must give.
 *
 *     chains circle=12 node=4 teams=pnox ways=bbblllhhkknusc walks=2 leg=16 repeats=1 burst=3 plain=6 shy=12 warm=80
 *            opening=lb stride=4096 seed=0 polled=0 mortal=1 handover=0 narrate=0 trust=
 *
 * Neighbours form circles, main being worker 0, and each circle follows a script (chains.h). `node` neighbours are taken
 * to share a node. The teams are: p pairs, n whole nodes, o pairs that overlap the first, and x pairs across two nodes.
 *
 * The ways are: b up to `burst` barriers of a team, l the last lock again, h that and then another worker takes it,
 * k the same with another lock, n two nested locks, u no lock, s a semaphore, c a condition variable, and for threads
 * a an atomic and e a thread that runs an errand. The first `plain` of the eight locks do not publish.
 *
 * A leg has its `opening` and up to `leg` more steps, comes `repeats` times over, and ends at the circle's barrier.
 * Reading may fetch what a node has put off sending, so only one step in `shy` reads. But at a leg's end, all read all
 * that they are promised.
 *
 * A worker learns that it is its turn at a lock from a file's length, so that nothing but the script's own
 * synchronisation reaches lockclock. With `polled`, it asks under the lock. If workers are `mortal`, a circle's members
 * give up at its first death, or wait until they are told to stop. With `narrate`, a circle's first record has its script.
 */
#include "client.h"
#include "chains.h"
#include <semaphore.h>

enum { PATIENCE_NS = 100000000, MOST_NAP_US = 1000 };

/* An anchor is a saved word, which keeps its page from being lost with a node. */
struct slot { pthread_mutex_t lock; uint64_t anchor, turn, value, margin; };

static struct circle {
    pthread_barrier_t barriers[MOST_TEAMS];
    struct desk {
        _Alignas(PAGE) uint64_t anchor;
        pthread_mutex_t lock;
        pthread_cond_t changed;
        sem_t posts[MOST_MEMBERS];
        uint32_t signals[MOST_MEMBERS], additions[MOST_MEMBERS];
        struct deed errand;
    } desks[MOST_MEMBERS];
    _Alignas(PAGE) uint64_t anchor;
    uint8_t gave_up[MOST_MEMBERS], stopping[2][MOST_MEMBERS];
} *circles;

struct member {
    struct worker worker;
    int number, place, gave_up; /* its circle's number, and its own place in that */
    long reads, legs;
};

static pthread_barrier_t *everyone;
static char *slots;
static const char *ways;
static uint32_t teams[MOST_TEAMS]; /* as bits; the first is the whole circle */
static int team_count, stride, burst, walks, polled, mortal, narrate;

#define NARRATE(me, step, ...) (narrate && !(me)->place ? record(&(me)->worker, "S " step "\n", __VA_ARGS__) : (void)0)

static struct slot *slot_of(int circle, int cell) { return (void *)(slots + ((long)circle * CELLS + cell) * stride); }
static struct member member_of(struct worker w) { return (struct member){w, w.index / members, w.index % members, 0, 0, 0}; }

/* Each byte differs from the last version's, since a store of the value that is there binds nothing to a nested lock. */
static uint64_t value_of(uint32_t version) { return version ? (1 + (version - 1) % 255) * 0x0101010101010101ul : 0; }

/* After each vain look. Returns whether to look again. */
static int persist(struct member *me, int tries) {
    usleep(tries * 20 < MOST_NAP_US ? tries * 20 : MOST_NAP_US);
    return !(me->gave_up |= mortal && tick(&me->worker));
}

static int await_turn(struct member *me, int lock, uint32_t turn, int file) {
    struct slot *slot = slot_of(me->number, lock);
    for (int tries = 0; !polled && length(file) < turn;)
        if (!persist(me, ++tries)) return 0;
    for (int tries = 0; acquire(&me->worker, &slot->lock), polled && slot->turn != turn;) {
        REQUIRE(&me->worker, slot->turn < turn, "2 lock %d is at turn %lu before turn %u", lock, slot->turn, turn);
        release(&me->worker, &slot->lock);
        if (!persist(me, ++tries)) return 0;
    }
    return 1;
}

static void touch_cells(struct member *me, const struct deed *deed) {
    if (deed->read != NONE) {
        uint64_t value = slot_of(me->number, deed->read)->value;
        REQUIRE(&me->worker, value == value_of(deed->read_version),
                "chains cell %d, of lock %d, is not of version %u but %#lx, for worker %d in leg %ld", deed->read,
                guard_of(deed->read), deed->read_version, value, me->worker.index, me->legs);
        me->reads++;
    }
    if (deed->primed != NONE) REQUIRE(&me->worker, !slot_of(me->number, deed->primed)->margin, "neighbours a margin");
    if (deed->written != NONE && (strcmp(trust, "writes") || deed->written_version < 3))
        slot_of(me->number, deed->written)->value = value_of(deed->written_version);
}

/* Under the deed's locks from the one at `depth` on. */
static void perform(struct member *me, const struct deed *deed, int depth) {
    if (depth == 2 || deed->locks[depth] == NONE) return touch_cells(me, deed);
    int lock = deed->locks[depth], file = polled ? NONE : tally("turns", me->number * LOCKS + lock);
    if (await_turn(me, lock, deed->turns[depth], file)) {
        perform(me, deed, depth + 1);
        if (polled && !me->gave_up) slot_of(me->number, lock)->turn++;
        release(&me->worker, &slot_of(me->number, lock)->lock);
        if (!polled && !me->gave_up) notch(file);
    }
    if (!polled) close(file);
}

static void *run_errand(void *index) {
    struct member me = member_of(open_record((intptr_t)index));
    perform(&me, &circles[me.number].desks[me.place].errand, 0);
    if (!quiet) close(me.worker.file);
    return (void *)(intptr_t)me.gave_up;
}

static void send_errand(struct member *me, const struct deed *deed) {
    void *gave_up;
    circles[me->number].desks[me->place].errand = *deed;
    me->gave_up = pthread_join(start(&me->worker, run_errand, me->worker.index), &gave_up) || gave_up;
}

static void send(struct member *me, enum channel channel, struct desk *to) {
    if (channel == SEMAPHORE) sem_post(&to->posts[me->place]);
    if (channel == ATOMIC) __sync_fetch_and_add(&to->additions[me->place], 1);
    if (channel != CONDITION) return;
    acquire(&me->worker, &to->lock);
    to->signals[me->place]++, pthread_cond_signal(&to->changed);
    release(&me->worker, &to->lock);
}

/* Returns whether the sender's message of that number has come. Only the mortal wait with a deadline. */
static int receive(struct member *me, enum channel channel, int from, uint32_t number) {
    struct desk *desk = &circles[me->number].desks[me->place];
    long due = microseconds(CLOCK_REALTIME) * 1000 + PATIENCE_NS;
    struct timespec until = {due / 1000000000, due % 1000000000};
    if (channel == SEMAPHORE) return !(mortal ? sem_timedwait(&desk->posts[from], &until) : sem_wait(&desk->posts[from]));
    if (channel == ATOMIC) return __sync_val_compare_and_swap(&desk->additions[from], 0, 0) >= number;
    acquire(&me->worker, &desk->lock);
    if (desk->signals[from] < number && mortal) pthread_cond_timedwait(&desk->changed, &desk->lock, &until);
    else if (desk->signals[from] < number) pthread_cond_wait(&desk->changed, &desk->lock);
    int come = desk->signals[from] >= number;
    return release(&me->worker, &desk->lock), come;
}

/* One that has given up still comes, and so tells its team. Returns whether nobody died. */
static int pass(struct member *me, int team) {
    struct circle *circle = &circles[me->number];
    if (me->gave_up) circle->gave_up[me->place] = 1;
    int result = pthread_barrier_wait(&circle->barriers[team]);
    REQUIRE(&me->worker, result <= 0 || (mortal && result == EOWNERDEAD), "death a barrier returned %d", result);
    me->gave_up |= result > 0 || (mortal && memchr(circle->gave_up, 1, members));
    return result <= 0;
}

static int walk_through_team(struct member *me, struct script *script, int from) {
    int team, to;
    do team = 1 + roll(script, team_count - 1), to = roll(script, members);
    while (!(teams[team] >> from & teams[team] >> to & 1));
    int times = roll(script, 2) ? 1 : 1 + roll(script, burst);
    NARRATE(me, "team %#x meets %d times", teams[team], times);
    while (times-- && teams[team] >> me->place & 1) pass(me, team);
    return plan_meeting(script, teams[team]), to;
}

static int walk_through_channel(struct member *me, struct script *script, int from, enum channel channel) {
    int to = (from + 1 + roll(script, members - 1)) % members;
    uint32_t number = ++script->sent[channel][from][to];
    NARRATE(me, "%d tells %d by channel %d", from, to, channel);
    publish(&script->members[from]), pass_on(&script->members[to], &script->members[from]);
    if (me->place == from && !me->gave_up) send(me, channel, &circles[me->number].desks[to]);
    for (int tries = 0; me->place == to && !me->gave_up && !receive(me, channel, from, number);) persist(me, ++tries);
    return to;
}

/* Returns whether the deed reads a cell. */
static int act(struct member *me, struct script *script, int member, int outer, int inner, int by_errand) {
    struct deed deed = plan_deed(script, member, outer, inner, outer == NONE || !roll(script, 2 * shy));
    NARRATE(me, "%d locks %d %d reads %d %u primes %d writes %d %u errand %d", member, outer, inner, deed.read,
            deed.read_version, deed.primed, deed.written, deed.written_version, by_errand);
    if (member == me->place && !me->gave_up) by_errand ? send_errand(me, &deed) : perform(me, &deed, 0);
    return deed.read != NONE;
}

static void take_step(struct member *me, struct script *script, struct walk *walk, int way) {
    int other = (walk->lock + 1 + roll(script, LOCKS - 1)) % LOCKS;
    const char *channels = "sca", *channel = strchr(channels, way);
    if (way == 'b') walk->member = walk_through_team(me, script, walk->member);
    if (channel) walk->member = walk_through_channel(me, script, walk->member, channel - channels);
    if (way == 'k') walk->lock = other;
    if (strchr("lhkne", way)) act(me, script, walk->member, walk->lock, way == 'n' ? other : NONE, way == 'e');
    if (strchr("hk", way)) act(me, script, walk->member = roll(script, members), walk->lock, NONE, 0);
    if (way == 'u' || !roll(script, shy)) act(me, script, walk->member, NONE, NONE, 0);
}

/* So that everybody has the old value at hand when a cell is written. */
static void read_all(struct member *me, struct script *script) {
    for (int cell = 0; cell < CELLS; cell++) {
        if (!me->gave_up) touch_cells(me, &(struct deed){{NONE, NONE}, cell, NONE, NONE, {0, 0}, script->versions[cell], 0});
        for (int at = 0; at < members; at++) script->seen[cell][at] = script->versions[cell];
    }
    pass(me, 0);
}

/* Reading, or coming to the circle's barrier, could mend what a slower member's chain has left undone. */
static void await_the_rest(struct member *me) {
    int file = tally("legs", me->number);
    notch(file);
    for (int tries = 0; length(file) < members * (me->legs + 1) && !me->gave_up;) persist(me, ++tries);
    close(file);
}

/* Returns whether the circle goes on. */
static int run_leg(struct member *me, struct script *script) {
    uint8_t *stopping = circles[me->number].stopping[me->legs & 1];
    script->random = mix(atoi(setting("seed", "0")) * 1000 + me->number + 1, me->legs / atoi(setting("repeats", "1")));
    for (int at = 0; at < walks; at++) script->walks[at] = (struct walk){roll(script, members), roll(script, LOCKS)};
    if (roll(script, 100) < atoi(setting("warm", "80"))) read_all(me, script);
    for (const char *way = setting("opening", "lb"); *way; way++)
        for (int at = 0; at < walks; at++) take_step(me, script, &script->walks[at], *way);
    for (int left = 1 + roll(script, atoi(setting("leg", "16"))); left; left--) {
        struct walk *walk = &script->walks[roll(script, walks)];
        take_step(me, script, walk, ways[roll(script, strlen(ways))]);
    }
    if (!polled) await_the_rest(me);
    for (int at = 0; at < members; at++)
        while (act(me, script, at, NONE, NONE, 0)) continue;
    NARRATE(me, "leg %ld ends", me->legs);
    stopping[me->place] = tick(&me->worker);
    plan_meeting(script, teams[0]), me->legs++;
    return pass(me, 0) && !memchr(stopping, 1, members);
}

static void work(int index) {
    static _Thread_local struct script script;
    struct member me = member_of(enrol(index));
    for (int team = 0; team < team_count; team++)
        if (teams[team] >> me.place & 1) pass(&me, team);
    pthread_barrier_wait(everyone);
    while (run_leg(&me, &script)) continue;
    while (!tick(&me.worker)) usleep(1000);
    record(&me.worker, "K legs %ld\nK cells_read %ld\nK audits 1\nE\n", me.place ? 0 : me.legs, me.reads);
}

static void form_teams(int node, const char *kinds) {
    teams[team_count++] = -1u >> (32 - members);
    for (int at = 0; at < members; at++) {
        int kind = at % 2 == 0 ? 'p' : (at + 1) % node ? 'o' : 'x';
        if (at % node == 0 && strchr(kinds, 'n')) teams[team_count++] = ((1u << node) - 1) << at;
        if (strchr(kinds, kind)) teams[team_count++] = 1u << at | 1u << (at + 1) % members;
    }
}

static void make_publishing(pthread_mutex_t *lock, pthread_cond_t *changed) {
    pthread_mutex_lock(lock);
    pthread_cond_timedwait(changed, lock, &(struct timespec){0});
    pthread_mutex_unlock(lock);
}

static void set_circle(int number) {
    struct circle *circle = &circles[number];
    for (int at = 0; at < team_count; at++) pthread_barrier_init(&circle->barriers[at], NULL, __builtin_popcount(teams[at]));
    for (struct desk *desk = circle->desks; desk < circle->desks + members; desk++) {
        for (int at = 0; at < members; at++) sem_init(&desk->posts[at], 0, 0);
        make_publishing(&desk->lock, &desk->changed);
    }
    for (int at = plain_locks; at < LOCKS; at++) make_publishing(&slot_of(number, at)->lock, &circle->desks->changed);
    if (!number && atoi(setting("handover", "0"))) signal_under_three_mutexes();
    if (!mortal) return;
    pthread_mutex_lock(&circle->desks->lock);
    for (int at = 0; at < CELLS; at++) slot_of(number, at)->anchor = circle->desks[at % members].anchor = circle->anchor = 1;
    pthread_mutex_unlock(&circle->desks->lock);
}

static void *take_part(void *index) {
    if (RANKS && !index) pthread_barrier_init(everyone, NULL, workers);
#ifdef THREADS
    pthread_barrier_wait(everyone); /* Until there is a second thread, main's locks are its own affair. */
#else
    lockclock_barrier();
#endif
    if ((intptr_t)index % members == 0) set_circle((intptr_t)index / members);
    pthread_barrier_wait(everyone);
    return work((intptr_t)index), NULL;
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    members = atoi(setting("circle", "12")), stride = atoi(setting("stride", "4096")), shy = atoi(setting("shy", "12"));
    ways = setting("ways", RANKS ? "bbblllhhkknusc" : "bbbbblllllhhhkkknuusscae"), trust = setting("trust", "");
    burst = atoi(setting("burst", "3")), mortal = atoi(setting("mortal", "1"));
    plain_locks = atoi(setting("plain", "6")), walks = atoi(setting("walks", "2"));
    narrate = atoi(setting("narrate", "0")), polled = quiet || atoi(setting("polled", "0"));
    int node = atoi(setting("node", "4"));
    if (members > MOST_MEMBERS || workers % members || members % node || members % 2 || stride < (int)sizeof(struct slot))
        return fputs("the circles do not fit\n", stderr), 2;
    form_teams(node, setting("teams", "pnox"));
    everyone = shared("everyone", sizeof *everyone, 0), circles = shared("circles", workers / members * sizeof *circles, 0);
    slots = shared("slots", (size_t)workers / members * CELLS * stride, 0);
#ifdef THREADS
    pthread_t threads[workers];
    pthread_barrier_init(everyone, NULL, workers);
    for (int at = 1; at < workers; at++) threads[at] = start(&(struct worker){.file = 2}, take_part, at);
    take_part(0);
    for (int at = 1; at < workers; at++) pthread_join(threads[at], NULL);
#else
    take_part((void *)(intptr_t)lockclock_rank());
    lockclock_barrier();
#endif
}

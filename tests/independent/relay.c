/* A client that checks what a barrier of only some workers shows them: every saved write that happened before.
 *
 *     relay team=2 gap=3 locks=12
 *
 * A worker saves the entries of its diary, each once, under a lock that nobody else takes. Word of them travels as
 * a vector clock, through other locks and through the barriers of teams, whose members are `gap` apart. After each
 * barrier a worker reads, unlocked, the latest entries that its clock names. Its team ends at its first death.
 */
#include "client.h"

enum { MOST = 64, ENTRIES = 1 << 20, LOOK_BACK = 3, MOST_SECTIONS = 4 };

struct clock { uint32_t entries[MOST]; };

static struct stage {
    pthread_barrier_t everyone, teams[MOST];
    pthread_mutex_t own[MOST];
    struct post { pthread_mutex_t lock; struct clock clock; } posts[MOST];
    _Alignas(PAGE) struct word { struct clock clock; int stopping; } words[2][MOST]; /* unlocked, for the team */
    _Alignas(PAGE) uint64_t diaries[ENTRIES][MOST];
} *stage;

#ifndef BOASTFUL
#define BOASTFUL 0 /* tells of entries without writing them, to show that this is noticed */
#endif

static int team, gap, locks;

static int team_of(int index) { return index / (gap * team) * gap + index % gap; }

static void merge(struct clock *into, const struct clock *from) {
    for (int at = 0; at < workers; at++)
        if (into->entries[at] < from->entries[at]) into->entries[at] = from->entries[at];
}

static void write_entry(struct worker *me, struct clock *clock) {
    uint32_t entry = clock->entries[me->index] + 1;
    if (entry == ENTRIES) return;
    acquire(me, &stage->own[me->index]);
    if (!BOASTFUL) stage->diaries[entry][me->index] = mix(me->index + 1, entry);
    release(me, &stage->own[me->index]);
    clock->entries[me->index] = entry;
}

static void gossip(struct worker *me, struct clock *clock) {
    struct post *post = &stage->posts[draw(me, locks)];
    acquire(me, &post->lock);
    merge(clock, &post->clock);
    if (draw(me, 4)) post->clock = *clock;
    release(me, &post->lock);
}

static void read_entries(struct worker *me, const struct clock *clock) {
    for (int other = 0; other < workers; other++)
        for (long entry = clock->entries[other]; entry > 0 && entry + LOOK_BACK > clock->entries[other]; entry--)
            REQUIRE(me, stage->diaries[entry][other] == mix(other + 1, entry), "teams entry %ld of %u by %d is %#lx",
                    entry, clock->entries[other], other, stage->diaries[entry][other]);
}

static void work_alone(struct worker *me, struct clock *clock) {
    for (int left = draw(me, MOST_SECTIONS); left; left--) (draw(me, 2) ? write_entry : gossip)(me, clock);
}

/* Returns whether the team goes on. */
static int take_step(struct worker *me, struct clock *clock, long step) {
    struct word *words = stage->words[step & 1];
    int stopping = 0;
    work_alone(me, clock);
    words[me->index] = (struct word){*clock, tick(me)};
    if (meet(me, &stage->teams[team_of(me->index)], step * MOST + team_of(me->index))) return 0;
    for (int other = 0; other < workers; other++)
        if (team_of(other) == team_of(me->index)) merge(clock, &words[other].clock), stopping |= words[other].stopping;
    read_entries(me, clock);
    return !stopping;
}

static void *work(void *index) {
    struct worker me = enrol((intptr_t)index);
    struct clock clock = {0};
    meet(&me, &stage->teams[team_of(me.index)], team_of(me.index));
    meet(&me, &stage->everyone, -2);
    for (long step = 1; take_step(&me, &clock, step);) step++;
    while (!tick(&me)) work_alone(&me, &clock), usleep(1000);
    record(&me, "K entries %u\nK audits 1\nE\n", clock.entries[me.index]);
    return NULL;
}

static void set_stage(void) {
    pthread_barrier_init(&stage->everyone, NULL, workers);
    for (int at = 0; at < workers / team; at++) pthread_barrier_init(&stage->teams[at], NULL, team);
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    team = atoi(setting("team", "2")), gap = atoi(setting("gap", "3")), locks = atoi(setting("locks", "12"));
    if (workers > MOST || locks > MOST || workers % (gap * team)) return fputs("the teams do not fit\n", stderr), 2;
    stage = shared("stage", sizeof *stage, 0);
#ifdef THREADS
    pthread_t threads[MOST];
    struct worker me = enrol(workers);
    set_stage();
    for (int i = 0; i < workers; i++) threads[i] = start(&me, work, i);
    for (int i = 0; i < workers; i++) pthread_join(threads[i], NULL);
    record(&me, "E\n");
#else
    if (lockclock_rank() == 0) set_stage();
    lockclock_barrier();
    work((void *)(intptr_t)lockclock_rank());
#endif
}

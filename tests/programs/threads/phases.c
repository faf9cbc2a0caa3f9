/* A random program without races, which checks all that it reads: `phases SEED`.
 *
 * Memory is cut into segments, from a few bytes to many pages, whose contents follow from their version. In each epoch
 * the threads form teams, which divide the segments and take steps. In each step a segment is rewritten by one member,
 * read by another, changed by all under a lock, or left alone. Every thread computes that whole plan from the seed, and
 * so knows each version. Meanwhile a timer's handler counts in the gaps between the segments.
 */
#include "common.h"
#include <semaphore.h>
#include <signal.h>

enum { MOST_THREADS = 6, MOST_TEAMS = 3, SEGMENTS = 24, LOCKS = 3, GENERATIONS = 2, EPOCHS = 3, TICK_NS = 500000 };

static uint64_t seed;
static int threads;

/* ---- Chance: the same question always gets the same answer. ---- */

static uint64_t mix(uint64_t x) {
    x = (x + 1) * 0x9E3779B97F4A7C15;
    x = (x ^ x >> 32) * 0xD6E8FEB86659FD93;
    return x ^ x >> 29;
}

#define DRAW(subject, below) ((int)(mix(mix(mix(seed) + __LINE__) + (subject)) % (below)))
#define PICK(subject, ...) ((const int[]){__VA_ARGS__}[DRAW(subject, sizeof((int[]){__VA_ARGS__}) / sizeof(int))])

/* ---- Segments ---- */

static struct Segment {
    unsigned *version;
    unsigned char *bytes;
    int length, change_every;
    volatile long *tallies; /* one for each thread */
} segments[SEGMENTS];

/* A byte changes only in some versions, so that many stores are of the value that is already there. */
static unsigned char byte_of(const struct Segment *segment, int offset, unsigned version) {
    return (version + offset % segment->change_every) / segment->change_every * (offset % 251 | 1);
}

static void check(const struct Segment *segment, unsigned version) {
    CHECK(*segment->version == version);
    for (int i = 0; i < segment->length; i += 1 + i % 61) CHECK(segment->bytes[i] == byte_of(segment, i, version));
}

static void advance(const struct Segment *segment, unsigned version) {
    check(segment, version);
    *segment->version = ++version;
    for (int i = 0; i < segment->length; i += 1 + i % 61) segment->bytes[i] = byte_of(segment, i, version);
}

static void lay_out(void) {
    char *next = calloc(SEGMENTS, 1 << 18);
    for (int s = 0; s < SEGMENTS; s++) {
        struct Segment *segment = &segments[s];
        segment->length = 1 + DRAW(s, PICK(s, 40, 3000, 20000, 250000));
        segment->change_every = PICK(s, 1, 1, 2, 20);
        segment->tallies = (long *)next;
        segment->version = (unsigned *)(segment->tallies + MOST_THREADS);
        segment->bytes = (unsigned char *)(segment->version + 1);
        next = (char *)(((uintptr_t)segment->bytes + segment->length + 7) / 8 * 8);
    }
}

/* ---- The handler: it keeps each count both in shared memory and in the thread's own. ---- */

static __thread int me;
static __thread volatile long ticks, counted[SEGMENTS];

static void tick(int signal) {
    int s = (me * 5 + ticks++ / 8 % 3) % SEGMENTS;
    CHECK(segments[s].tallies[me]++ == counted[s]++);
}

static timer_t start_ticking(void) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGALRM, ._sigev_un._tid = gettid()};
    timer_t timer;
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){{0, TICK_NS}, {0, TICK_NS}}, NULL) == 0);
    return timer;
}

/* ---- Teams, and how they meet after each step ---- */

enum Meeting { BARRIER, CONDITION, SEMAPHORES };

/* Thread t is member t / teams of team t % teams, and the segments are dealt round the teams in runs. */
struct Team {
    int key, index, size, steps, locked_percent, halo_percent;
    enum Meeting meeting;
};

static struct Room {
    pthread_barrier_t barrier_of[MOST_THREADS + 1];
    pthread_mutex_t mutex, locks[LOCKS];
    pthread_cond_t all_arrived;
    int arrived, round;
    sem_t in, out[MOST_THREADS];
} rooms[MOST_TEAMS];
static pthread_barrier_t everyone;

static struct Team plan_team(int epoch, int index, int teams) {
    struct Team team = {.key = epoch * MOST_TEAMS + index, .index = index};
    team.size = (threads - index + teams - 1) / teams;
    team.meeting = PICK(team.key, BARRIER, BARRIER, BARRIER, BARRIER, CONDITION, SEMAPHORES);
    team.steps = team.meeting == BARRIER ? PICK(team.key, 5, 20, 40) : 5;
    team.locked_percent = PICK(team.key, 0, 0, 10, 30);
    team.halo_percent = PICK(team.key, 10, 50, 100);
    return team;
}

static void take(sem_t *semaphore) {
    while (sem_wait(semaphore)) CHECK(errno == EINTR);
}

static void meet(const struct Team *team, int member) {
    struct Room *room = &rooms[team->index];
    if (team->meeting == BARRIER) {
        CHECK(pthread_barrier_wait(&room->barrier_of[team->size]) <= 0);
    } else if (team->meeting == CONDITION) {
        pthread_mutex_lock(&room->mutex);
        int round = room->round;
        if (++room->arrived == team->size) room->arrived = 0, room->round++, pthread_cond_broadcast(&room->all_arrived);
        while (room->round == round) pthread_cond_wait(&room->all_arrived, &room->mutex);
        pthread_mutex_unlock(&room->mutex);
    } else if (member > 0) {
        sem_post(&room->in), take(&room->out[member]);
    } else {
        for (int other = 1; other < team->size; other++) take(&room->in);
        for (int other = 1; other < team->size; other++) sem_post(&room->out[other]);
    }
}

static void furnish(struct Room *room) {
    sem_init(&room->in, 0, 0);
    for (int i = 0; i < MOST_THREADS; i++) {
        pthread_barrier_init(&room->barrier_of[i + 1], NULL, i + 1);
        sem_init(&room->out[i], 0, 0);
    }
}

/* ---- Steps ---- */

enum Role { IDLE, WRITTEN, READ, LOCKED };

/* Most segments keep a habit for the epoch, so that pages come to be owned, or halos. Now and then one breaks it. */
static enum Role role_of(const struct Team *team, int s, int step) {
    int habit = team->key * SEGMENTS + s, occasion = habit * 100 + step;
    if (DRAW(occasion, 100) < 2) return PICK(occasion, IDLE, WRITTEN, READ, LOCKED);
    if (DRAW(habit, 100) < team->locked_percent) return PICK(occasion, LOCKED, IDLE);
    if (DRAW(habit, 100) < team->halo_percent) return (s + step) % 2 ? WRITTEN : READ;
    return WRITTEN;
}

/* Does a member's part with a segment, and gives its version after the step. Member -1 only computes that. */
static unsigned visit(const struct Team *team, int member, int s, int step, unsigned version) {
    const struct Segment *segment = &segments[s];
    int owner = s / 2 % team->size;
    pthread_mutex_t *lock = &rooms[team->index].locks[s % LOCKS];
    switch (role_of(team, s, step)) {
    case WRITTEN:
        if (member == owner) advance(segment, version);
        return version + 1;
    case READ:
        if (member == (owner + 1) % team->size) check(segment, version);
        return version;
    case LOCKED:
        if (member >= 0) {
            pthread_mutex_lock(lock);
            CHECK(*segment->version - version < (unsigned)team->size);
            advance(segment, *segment->version);
            pthread_mutex_unlock(lock);
        }
        return version + team->size;
    default:
        return version;
    }
}

static void run_epoch(int epoch, unsigned versions[SEGMENTS]) {
    int teams = 1 + DRAW(epoch, threads < MOST_TEAMS ? threads : MOST_TEAMS), run = PICK(epoch, 1, 4, 8);
    for (int index = 0; index < teams; index++) {
        struct Team team = plan_team(epoch, index, teams);
        int member = me % teams == index ? me / teams : -1;
        for (int step = 0; step < team.steps; step++) {
            for (int s = 0; s < SEGMENTS; s++)
                if (s / run % teams == index) versions[s] = visit(&team, member, s, step, versions[s]);
            if (member >= 0) meet(&team, member);
        }
    }
    CHECK(pthread_barrier_wait(&everyone) <= 0);
}

/* ---- Generations: threads that live for a few epochs, and leave what they know to the next. ---- */

static struct Life {
    int first_epoch;
    unsigned versions[SEGMENTS];
    long counted[SEGMENTS];
} lives[MOST_THREADS];

static void *live(void *number) {
    me = (long)number;
    struct Life life = lives[me];
    for (int s = 0; s < SEGMENTS; s++) counted[s] = life.counted[s];
    timer_t timer = start_ticking();
    for (int i = 0; i < EPOCHS; i++) run_epoch(life.first_epoch++, life.versions);
    timer_delete(timer);
    for (int s = 0; s < SEGMENTS; s++) life.counted[s] = counted[s];
    lives[me] = life;
    return NULL;
}

static void audit(void) {
    for (int s = 0; s < SEGMENTS; s++) {
        check(&segments[s], lives[0].versions[s]);
        for (int t = 0; t < threads; t++) CHECK(segments[s].tallies[t] == lives[t].counted[s]);
    }
}

int main(int argc, char **argv) {
    seed = strtoull(argv[1], NULL, 10);
    threads = PICK(0, 2, 3, 4, MOST_THREADS);
    lay_out();
    for (int i = 0; i < MOST_TEAMS; i++) furnish(&rooms[i]);
    pthread_barrier_init(&everyone, NULL, threads);
    signal(SIGALRM, tick);
    for (int generation = 0; generation < GENERATIONS; generation++) {
        pthread_t thread[MOST_THREADS];
        for (long t = 0; t < threads; t++) thread[t] = start(live, (void *)t);
        for (long t = 0; t < threads; t++) finish(thread[t]);
        audit();
    }
    puts("all was as planned");
}

/* What only threads have: creation, joining, once, semaphores, the heap and stacks. */
#include <semaphore.h>
#include <sys/mman.h>

static void *increment(void *counter) { return ++*(long *)counter, counter; }

static void *increment_by_child(void *counter) {
    pthread_t child;
    void *result;
    EXPECT(pthread_create(&child, NULL, increment, counter), 0), EXPECT(pthread_join(child, &result), 0);
    return result;
}

SCENE(create_and_join_publish) {
    static long global;
    long on_stack;
    if (role) return;
    long *mapped = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    long *places[] = {&global, &on_stack, malloc(sizeof(long)), mapped};
    for (int turn = 0; turn < 12; turn++) {
        pthread_t child;
        long *place = places[turn % 4];
        void *result;
        if (turn % 3 == 0) lock(A);
        *place = 100 * turn;
        pthread_create(&child, NULL, increment_by_child, place), pthread_join(child, &result);
        EXPECT(result, place), EXPECT(*place, 100 * turn + 1);
        if (turn % 3 == 0) unlock(A);
    }
}

struct counter { pthread_mutex_t lock; long count; };

static void *count_once(void *given) {
    struct counter *counter = given;
    EXPECT(pthread_mutex_lock(&counter->lock), 0), counter->count++, EXPECT(pthread_mutex_unlock(&counter->lock), 0);
    return NULL;
}

__attribute__((noinline)) static void count_on_the_stack(int depth, int with_child) {
    struct { uint8_t below[PAGE / 3]; struct counter counter; uint8_t above[PAGE / 3]; } own = {0};
    pthread_t child;
    memset(own.below, depth, sizeof own.below), memset(own.above, depth, sizeof own.above);
    count_once(&own.counter);
    if (depth) count_on_the_stack(depth - 1, with_child);
    if (with_child) EXPECT(pthread_create(&child, NULL, count_once, &own.counter), 0), pthread_join(child, NULL);
    count_once(&own.counter);
    EXPECT(own.counter.count, 2 + with_child), EXPECT(pthread_mutex_destroy(&own.counter.lock), 0);
    expect_bulk(own.below, sizeof own.below, depth), expect_bulk(own.above, sizeof own.above, depth);
}

/* A thread's stack is its own until it has a child. Before each use, many sections write beside their mutex. */
SCENE(mutex_on_ones_own_stack) {
    enum { COUNTERS = 256, TURNS = 4, DEPTH = 8 };
    for (int turn = 0; turn < TURNS; turn++) {
        for (int at = 0; at < 2 * COUNTERS; at++) count_once(s->bulk + (turn * COUNTERS + at % COUNTERS) * PAGE);
        count_on_the_stack(DEPTH + role + turn, turn >= TURNS / 2);
    }
    meet();
    for (int at = 0; at < TURNS * COUNTERS; at++) EXPECT(((struct counter *)&s->bulk[at * PAGE])->count, 2 * ROLES);
}

static void initialise(void) { s->word[0]++, memset(s->bulk, 7, 2 * PAGE); }

SCENE(once_and_semaphores_publish) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    static sem_t turns[ROLES];
    sem_init(&turns[role], 0, role == 0);
    meet();
    pthread_once(&once, initialise);
    EXPECT(s->word[0], 1), expect_bulk(s->bulk, 2 * PAGE, 7);
    for (int turn = role; turn < 60; turn += ROLES) {
        sem_wait(&turns[role]);
        if (turn % 2) lock(role);
        EXPECT(s->word[1]++, turn);
        sem_post(&turns[(role + 1) % ROLES]);
        if (turn % 2) unlock(role);
    }
}

/* Blocks are freed by other threads and come back under other locks, often with the values that they had. */
SCENE(heap_changes_lock) {
    enum { BLOCK = 200 };
    unsigned random = role;
    for (int turn = 0; turn < 1500; turn++) {
        int which = rand_r(&random) % 4, value = rand_r(&random) % 3;
        lock(which);
        uint8_t *old = (uint8_t *)s->word[which], *fresh = value ? malloc(BLOCK) : calloc(1, BLOCK);
        if (old) expect_bulk(old, BLOCK, s->word[4 + which]);
        if (value) memset(fresh, value, BLOCK);
        s->word[which] = (uintptr_t)fresh, s->word[4 + which] = value;
        if (turn % 2) free(old);
        unlock(which);
        if (turn % 2 == 0) free(old);
    }
}

/* B is saved but A never is, so the block is still A's, and its owner must not be dealt it again. */
SCENE(free_in_a_dead_section) {
    enum { BLOCK = 64 };
    if (role == 0) UNDER(A, s->pointer = memset(malloc(BLOCK), 7, BLOCK), s->word[0] = 1);
    poll_under(A, &s->word[0], 1);
    if (role == 1) {
        hear("ready0"), hear("ready2"), lock(A);
        void *block = s->pointer;
        s->pointer = NULL;
        UNDER(B, free(block), s->word[1] = 1);
        for (int i = 0; i < 100; i++) UNDER(B, s->word[2] = (uintptr_t)memset(malloc(BLOCK), 8, BLOCK));
        die();
    }
    tell(role ? "ready2" : "ready0");
    if (role == 2) return;
    await_death(1);
    lock(A);
    EXPECT(s->pointer != NULL, 1);
    for (int i = 0; i < 20000; i++) EXPECT(malloc(BLOCK) == s->pointer, 0);
    expect_bulk(s->pointer, BLOCK, 7);
    unlock(A);
}

SCENE(mains_machine_dies) {
    if (role == 1) tell("kill-0");
    hear("never");
}

SCENE(thread_calls_exit) {
    if (role == 1) printf("last words\n"), exit(42);
    hear("never");
}

/* A freed mutex comes back at the same address, and must not bring its old writes along. */
SCENE(mutex_in_a_reused_block) {
    struct box { pthread_mutex_t lock; long count; } *box;
    for (int turn = 0; turn < 100; turn++) {
        if (role == turn % ROLES) s->pointer = calloc(1, sizeof *box);
        meet();
        box = s->pointer;
        pthread_mutex_lock(&box->lock), box->count++, pthread_mutex_unlock(&box->lock);
        meet();
        if (role != turn / ROLES % ROLES) continue;
        EXPECT(box->count, ROLES), EXPECT(pthread_mutex_destroy(&box->lock), 0);
        free(box);
    }
}

/* Large blocks and mappings come back zeroed, though others wrote them under a lock and kept copies. */
SCENE(large_blocks_come_back_zeroed) {
    enum { LARGE = 300 * PAGE };
    for (int turn = 0; turn < 12; turn++) {
        int mapped = turn / ROLES % 2, flags = MAP_PRIVATE | MAP_ANONYMOUS;
        if (role == 0) s->pointer = mapped ? mmap(NULL, LARGE, PROT_READ | PROT_WRITE, flags, -1, 0) : calloc(1, LARGE);
        meet();
        uint8_t *block = s->pointer;
        UNDER(A, expect_bulk(block, LARGE, s->word[turn]), memset(block, ++s->word[turn], LARGE));
        meet();
        if (role == turn % ROLES) mapped ? (void)munmap(block, LARGE) : free(block);
    }
}

/* The child outlives the section in which it was made, which is discarded whole all the same. */
SCENE(create_saves_no_part_of_a_section) {
    pthread_t child;
    if (role == 1) {
        hear("ready0"), hear("ready2"), lock(A), s->word[0] = 1;
        pthread_create(&child, NULL, increment, &s->word[2]);
        s->word[1] = 1;
        die();
    }
    tell(role ? "ready2" : "ready0");
    if (role == 0) await_death(1);
    if (role == 0) UNDER(A, EXPECT(s->word[0], 0), EXPECT(s->word[1], 0));
}

SCENE(read_write_and_spin_locks) {
    static pthread_rwlock_t pair = PTHREAD_RWLOCK_INITIALIZER;
    static pthread_spinlock_t spin;
    if (role == 0) pthread_spin_init(&spin, 0);
    meet();
    for (uint64_t turn = 1; turn <= 100; turn++) {
        pthread_rwlock_wrlock(&pair), s->word[0]++, s->bulk[0]++, pthread_rwlock_unlock(&pair);
        pthread_rwlock_rdlock(&pair);
        EXPECT(s->bulk[0], (uint8_t)s->word[0]), EXPECT(s->word[0] >= turn, 1);
        pthread_rwlock_unlock(&pair);
        pthread_spin_lock(&spin), s->word[1]++, pthread_spin_unlock(&spin);
    }
    meet();
    pthread_rwlock_rdlock(&pair), meet(), pthread_rwlock_unlock(&pair); /* all three readers at once */
    EXPECT(s->word[0], 100 * ROLES), EXPECT(s->word[1], 100 * ROLES);
}

SCENE(writer_of_a_rwlock_dies) {
    static pthread_rwlock_t guard = PTHREAD_RWLOCK_INITIALIZER;
    if (role == 1) hear("ready0"), hear("ready2"), pthread_rwlock_wrlock(&guard), s->word[0] = 1, tell("held"), die();
    tell(role ? "ready2" : "ready0"), hear("held");
    EXPECT(role ? pthread_rwlock_wrlock(&guard) : pthread_rwlock_rdlock(&guard), 0);
    EXPECT(s->word[0], 0);
    pthread_rwlock_unlock(&guard);
}

static void initialise_or_die(void) {
    initialise();
    if (!heard("tried")) tell("tried"), die();
}

SCENE(once_is_run_again) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    if (role == 1) hear("ready0"), hear("ready2");
    else tell(role ? "ready2" : "ready0"), hear("tried");
    pthread_once(&once, initialise_or_die);
    EXPECT(s->word[0], 1);
}

SCENE(cancel_is_refused) {
    if (role == 0) pthread_cancel(threads[1]);
    hear("never");
}

SCENE(fork_is_refused) {
    if (role == 1 && fork() == 0) s->word[0] = 1, exit(0);
    hear("never");
}

SCENE(descriptors_are_shared) {
    char text[4] = {0};
    if (role == 0) s->word[0] = open("shared", O_RDWR | O_CREAT | O_TRUNC, 0600);
    meet();
    if (role == 1) EXPECT(write(s->word[0], "x", 1), 1);
    meet();
    if (role == 0) EXPECT(write(s->word[0], "y", 1), 1), EXPECT(pread(s->word[0], text, 3, 0), 2), EXPECT(strcmp(text, "xy"), 0);
}

/* Role 1's blocks stay with its machine and die with it. It has freed some, and role 0 frees the others. */
SCENE(lost_pages_are_not_dealt_again) {
    enum { BLOCKS = 16, TURNS = 20, AGAIN = 8 };
    static const size_t sizes[] = {600, PAGE, 10 * PAGE, 300 * PAGE};
    for (int at = 0; role == 1 && at < BLOCKS; at++) s->word[at] = (uintptr_t)malloc(sizes[at % 4]);
    for (int at = 0; role == 1 && at < BLOCKS; at++) lockclock_mark_scratch((void *)s->word[at], sizes[at % 4]);
    for (int turn = 1; turn <= TURNS; turn++) {
        for (int at = 0; role == 1 && at < BLOCKS; at++) memset((void *)s->word[at], turn, sizes[at % 4]);
        meet();
    }
    for (int at = 0; role == 1 && at < BLOCKS / 2; at++) free((void *)s->word[at]);
    meet();
    if (role == 1) hear("passed0"), hear("passed2"), tell("kill-1"), hear("never");
    tell(role ? "passed2" : "passed0");
    if (role) return;
    await_death(1);
    for (int at = BLOCKS / 2; at < BLOCKS; at++) free((void *)s->word[at]);
    for (int at = 0; at < AGAIN * BLOCKS; at++) {
        uint8_t *block = calloc(1, sizes[at % 4]);
        expect_bulk(block, sizes[at % 4], 0);
        UNDER(A, memset(block, 7, sizes[at % 4]));
    }
}

/* Main saves a write, tells no one, and waits in a join. The pair is then a barrier of all. */
SCENE(joiner_does_not_count_for_a_barrier) {
    expect_bulk(s->bulk, PAGE, 0), meet();
    if (role == 0) UNDER(A, memset(s->bulk, 7, PAGE));
    if (role == 0) return tell("joining");
    hear("joining"), sleep(3), pthread_barrier_wait(&s->pair), expect_bulk(s->bulk, PAGE, 7);
}

SCENE(ended_thread_does_not_count_for_a_barrier) {
    expect_bulk(s->bulk, PAGE, 0), meet();
    if (role == 1) UNDER(A, memset(s->bulk, 7, PAGE));
    if (role == 1) return tell("ending");
    hear("ending"), sleep(3), pthread_barrier_wait(&s->pair), expect_bulk(s->bulk, PAGE, 7);
}

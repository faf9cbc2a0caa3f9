/* Mutexes in regions. */
#include "check.h"

struct account {
    pthread_mutex_t mutex;
    long value;
};

static struct account *accounts(int count) { return region("accounts", count * sizeof(struct account)); }

static void count_exactly(void) {
    struct account *counter = accounts(1);
    for (int i = 0; i < 600; i++) {
        struct timespec soon;
        int error;
        do {
            soon = from_now(CLOCK_REALTIME, 1);
            error = i % 3 == 0   ? pthread_mutex_lock(&counter->mutex)
                    : i % 3 == 1 ? pthread_mutex_timedlock(&counter->mutex, &soon)
                                 : pthread_mutex_trylock(&counter->mutex);
        } while (error == ETIMEDOUT || error == EBUSY);
        OK(error);
        counter->value++;
        OK(pthread_mutex_unlock(&counter->mutex));
    }
    BARRIER();
    EQUAL(counter->value, 600 * ranks);
}

static void refuse_while_held(void) {
    pthread_mutex_t *mutex = &accounts(1)->mutex;
    struct timespec past = {0, 0}, invalid = {0, -1};
    if (rank == 0) OK(pthread_mutex_lock(mutex));
    BARRIER();
    if (rank == 0) {
        EQUAL(pthread_mutex_destroy(mutex), EBUSY);
    } else {
        EQUAL(pthread_mutex_unlock(mutex), EPERM);
        EQUAL(pthread_mutex_timedlock(mutex, &past), ETIMEDOUT);
        EQUAL(pthread_mutex_timedlock(mutex, &invalid), EINVAL);
        for (clockid_t clock = CLOCK_REALTIME; clock <= CLOCK_MONOTONIC; clock++) {
            struct timespec soon = from_now(clock, 30);
            EQUAL(pthread_mutex_clocklock(mutex, clock, &soon), ETIMEDOUT);
            CHECK(has_passed(clock, soon));
        }
    }
    EQUAL(pthread_mutex_trylock(mutex), EBUSY);
    BARRIER();
    if (rank == 0) OK(pthread_mutex_unlock(mutex));
    /* A free mutex is taken, however late it is, and whichever node had it last. */
    for (int turn = 0; turn < 20 * ranks; turn++) {
        BARRIER();
        if (turn % ranks != rank) continue;
        struct timespec imminent = from_now(CLOCK_REALTIME, 0);
        imminent.tv_nsec = (imminent.tv_nsec + turn * 1000) % 1000000000;
        OK(turn < ranks ? pthread_mutex_trylock(mutex) : pthread_mutex_timedlock(mutex, &imminent));
        OK(pthread_mutex_unlock(mutex));
        EQUAL(pthread_mutex_unlock(mutex), EPERM);
    }
}

static void keep_their_types(void) {
    enum { DEFAULT, RECURSIVE, CHECKED, STATIC_RECURSIVE, TYPES };
    struct account *all = accounts(TYPES);
    if (rank == 0) {
        pthread_mutexattr_t attributes;
        OK(pthread_mutexattr_init(&attributes));
        OK(pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED));
        OK(pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_RECURSIVE));
        OK(pthread_mutex_init(&all[RECURSIVE].mutex, &attributes));
        OK(pthread_mutex_init(&all[DEFAULT].mutex, &attributes));
        OK(pthread_mutex_destroy(&all[DEFAULT].mutex));
        OK(pthread_mutex_init(&all[DEFAULT].mutex, NULL));
        OK(pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_ERRORCHECK));
        OK(pthread_mutex_init(&all[CHECKED].mutex, &attributes));
        all[STATIC_RECURSIVE].mutex = (pthread_mutex_t)PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
    }
    BARRIER();
    for (int type = 0; type < TYPES; type++) {
        pthread_mutex_t *mutex = &all[type].mutex;
        int recursive = type == RECURSIVE || type == STATIC_RECURSIVE;
        OK(pthread_mutex_lock(mutex));
        long seen = all[type].value;
        struct timespec soon = from_now(CLOCK_REALTIME, 2);
        EQUAL(pthread_mutex_trylock(mutex), recursive ? 0 : EBUSY);
        EQUAL(pthread_mutex_timedlock(mutex, &soon), recursive ? 0 : type == CHECKED ? EDEADLK : ETIMEDOUT);
        EQUAL(pthread_mutex_lock(mutex), recursive ? 0 : EDEADLK);
        for (int depth = 0; recursive && depth < 3; depth++) OK(pthread_mutex_unlock(mutex));
        all[type].value = seen + 1;
        OK(pthread_mutex_unlock(mutex));
        EQUAL(pthread_mutex_unlock(mutex), EPERM);
    }
    BARRIER();
    for (int type = 0; type < TYPES; type++) EQUAL(all[type].value, ranks);
}

/* Transfers hold two mutexes and unlock them in either order. An audit holds them all. */
static void nest(void) {
    enum { COUNT = 8 };
    struct account *all = accounts(COUNT);
    uint64_t seed = rank;
    for (int i = 0; i < 400; i++) {
        int low = draw(&seed) % (COUNT - 1), high = low + 1 + draw(&seed) % (COUNT - 1 - low);
        long amount = draw(&seed) % 1000 - 500, total = 0;
        OK(pthread_mutex_lock(&all[low].mutex));
        OK(pthread_mutex_lock(&all[high].mutex));
        all[low].value -= amount;
        all[high].value += amount;
        OK(pthread_mutex_unlock(&all[i % 2 ? low : high].mutex));
        OK(pthread_mutex_unlock(&all[i % 2 ? high : low].mutex));
        if (i % 20) continue;
        for (int k = 0; k < COUNT; k++) OK(pthread_mutex_lock(&all[k].mutex));
        for (int k = 0; k < COUNT; k++) total += all[k].value;
        for (int k = 0; k < COUNT; k++) OK(pthread_mutex_unlock(&all[k].mutex));
        EQUAL(total, 0);
    }
}

/* Nobody can overtake, so each walker finds the same count all along the chain. */
static void go_hand_over_hand(void) {
    enum { COUNT = 100, WALKS = 10 };
    struct account *chain = accounts(COUNT);
    for (int walk = 0; walk < WALKS; walk++) {
        OK(pthread_mutex_lock(&chain[0].mutex));
        long before = chain[0].value++;
        for (int k = 1; k < COUNT; k++) {
            OK(pthread_mutex_lock(&chain[k].mutex));
            if (k % 2) EQUAL(chain[k].value++, before);
            OK(pthread_mutex_unlock(&chain[k - 1].mutex));
            if (k % 2 == 0) EQUAL(chain[k].value++, before);
        }
        OK(pthread_mutex_unlock(&chain[COUNT - 1].mutex));
    }
    BARRIER();
    for (int k = 0; k < COUNT; k++) EQUAL(chain[k].value, WALKS * ranks);
}

/* Rank 0 holds one mutex, half written, and rank 1 waits for it, until the others have gone through all the
 * rest for `size` seconds, and at least once. There are enough of them that many share its page and its home. */
static void are_independent(void) {
    enum { COUNT = 1500 };
    struct account *all = accounts(COUNT), *held = &all[0], *finished = &all[1];
    if (rank == 0) OK(pthread_mutex_lock(&held->mutex));
    BARRIER();
    if (rank == 0) {
        held->value = 1;
        for (long count = 0; count < ranks - 2; usleep(1000)) {
            OK(pthread_mutex_lock(&finished->mutex));
            count = finished->value;
            OK(pthread_mutex_unlock(&finished->mutex));
        }
        held->value = 2;
        OK(pthread_mutex_unlock(&held->mutex));
    } else if (rank == 1) {
        OK(pthread_mutex_lock(&held->mutex));
        EQUAL(held->value, 2);
        OK(pthread_mutex_unlock(&held->mutex));
    } else {
        struct timespec end = from_now(CLOCK_MONOTONIC, size * 1000);
        long sections = 0;
        do {
            for (int k = COUNT - 1; k > 1; k--, sections++) {
                OK(pthread_mutex_lock(&all[k].mutex));
                all[k].value++;
                OK(pthread_mutex_unlock(&all[k].mutex));
            }
        } while (!has_passed(CLOCK_MONOTONIC, end));
        fprintf(stderr, "rank %d: %ld sections while the mutex was held\n", rank, sections);
        OK(pthread_mutex_lock(&finished->mutex));
        finished->value++;
        OK(pthread_mutex_unlock(&finished->mutex));
    }
}

static struct account private = {PTHREAD_MUTEX_INITIALIZER, 0};
static pthread_cond_t private_cond = PTHREAD_COND_INITIALIZER;
static pthread_barrier_t private_barrier;

static void *take_turns(void *parity) {
    pthread_barrier_wait(&private_barrier);
    OK(pthread_mutex_lock(&private.mutex));
    for (int i = 0; i < 500; i++) {
        while (private.value % 2 != (long)parity) OK(pthread_cond_wait(&private_cond, &private.mutex));
        private.value++;
        OK(pthread_cond_signal(&private_cond));
    }
    OK(pthread_mutex_unlock(&private.mutex));
    return NULL;
}

static void in_private_memory_are_libcs(void) {
    pthread_t thread;
    OK(pthread_barrier_init(&private_barrier, NULL, 2));
    OK(pthread_create(&thread, NULL, take_turns, (void *)1));
    take_turns(0);
    OK(pthread_join(thread, NULL));
    EQUAL(private.value, 1000);
}

MAIN(CASE(count_exactly), CASE(refuse_while_held), CASE(keep_their_types), CASE(nest), CASE(go_hand_over_hand),
     CASE(are_independent), CASE(in_private_memory_are_libcs))

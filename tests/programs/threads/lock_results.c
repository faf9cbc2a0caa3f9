/* What lock calls give in their rarer uses. The argument names one. */
#include "common.h"
#include <semaphore.h>

static pthread_mutex_t mutex;
static pthread_rwlock_t settings = PTHREAD_RWLOCK_INITIALIZER;
static pthread_barrier_t barrier;
static long value;

static void make_robust(void) {
    pthread_mutexattr_t robust;
    pthread_mutexattr_init(&robust);
    pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&mutex, &robust);
}

static void *end_holding(void *unused) {
    pthread_mutex_lock(&mutex);
    value++;
    return unused;
}

static void robust(void) {
    make_robust();
    finish(start(end_holding, NULL));
    CHECK(pthread_mutex_lock(&mutex) == EOWNERDEAD && value == 1);
    CHECK(pthread_mutex_consistent(&mutex) == 0 && pthread_mutex_unlock(&mutex) == 0);
    CHECK(pthread_mutex_trylock(&mutex) == 0 && pthread_mutex_unlock(&mutex) == 0);
    finish(start(end_holding, NULL));
    CHECK(pthread_mutex_trylock(&mutex) == EOWNERDEAD && value == 2 && pthread_mutex_unlock(&mutex) == 0);
    CHECK(pthread_mutex_lock(&mutex) == ENOTRECOVERABLE);
}

static void plain_after_robust(void) {
    robust();
    CHECK(pthread_mutex_destroy(&mutex) == 0);
    mutex = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER;
    CHECK(pthread_mutex_lock(&mutex) == 0 && pthread_mutex_unlock(&mutex) == 0);
}

static void *inherit(void *unused) {
    CHECK(pthread_mutex_lock(&mutex) == EOWNERDEAD && value == 1);
    CHECK(pthread_mutex_consistent(&mutex) == 0 && pthread_mutex_unlock(&mutex) == 0);
    puts("granted");
    return unused;
}

static void main_ends(void) {
    make_robust();
    end_holding(NULL);
    start(inherit, NULL);
    pthread_exit(NULL);
}

static void *try_to_read(void *unused) {
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < 5; i++) CHECK(pthread_rwlock_tryrdlock(&settings) == 0 && pthread_rwlock_unlock(&settings) == 0);
    return unused;
}

static void *be_refused(void *unused) {
    CHECK(pthread_rwlock_tryrdlock(&settings) == EBUSY);
    return unused;
}

static void tries(void) {
    pthread_barrier_init(&barrier, NULL, TEAM);
    team(try_to_read);
    pthread_rwlock_wrlock(&settings);
    finish(start(be_refused, NULL));
    pthread_rwlock_unlock(&settings);
}

static void *read_until_told(void *number) {
    usleep((long)number * 200000);
    for (long seen = 0; !seen; pthread_rwlock_unlock(&settings)) {
        pthread_rwlock_rdlock(&settings);
        if (!(seen = value)) usleep(600000);
    }
    return NULL;
}

static void preferred_writer(void) {
    pthread_rwlockattr_t prefer;
    pthread_rwlockattr_init(&prefer);
    pthread_rwlockattr_setkind_np(&prefer, PTHREAD_RWLOCK_PREFER_WRITER_NONRECURSIVE_NP);
    pthread_rwlock_init(&settings, &prefer);
    pthread_t readers[3];
    for (long i = 0; i < 3; i++) readers[i] = start(read_until_told, (void *)i);
    sleep(1);
    pthread_rwlock_wrlock(&settings), value = 1, pthread_rwlock_unlock(&settings);
    for (int i = 0; i < 3; i++) finish(readers[i]);
}

enum { REQUESTS = 150, FILLING = 0x55 };

static struct request {
    pthread_rwlock_t lock;
    long done;
} requests[REQUESTS];

static void *finish_requests(void *unused) {
    for (struct request *request = requests; request < requests + REQUESTS; request++) {
        pthread_barrier_wait(&barrier);
        pthread_rwlock_wrlock(&request->lock);
        request->done = 1;
        usleep(3000);
        pthread_rwlock_unlock(&request->lock);
    }
    return unused;
}

static void *reuse_requests(void *unused) {
    for (struct request *request = requests; request < requests + REQUESTS; request++) {
        pthread_rwlock_init(&request->lock, NULL);
        pthread_barrier_wait(&barrier);
        for (long done = 0; !done; pthread_rwlock_unlock(&request->lock)) {
            pthread_rwlock_rdlock(&request->lock);
            done = request->done;
        }
        pthread_rwlock_destroy(&request->lock);
        memset(request, FILLING, sizeof *request);
    }
    return unused;
}

static void reused(void) {
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t asker = start(reuse_requests, NULL), finisher = start(finish_requests, NULL);
    finish(asker), finish(finisher);
    for (size_t i = 0; i < sizeof requests; i++) CHECK(((char *)requests)[i] == FILLING);
}

static void *nothing(void *unused) { return unused; }

__attribute__((noinline)) static void use_own_mutex(int abandons) {
    pthread_mutex_t own = PTHREAD_MUTEX_INITIALIZER;
    CHECK(pthread_mutex_lock(&own) == 0);
    if (!abandons) CHECK(pthread_mutex_trylock(&own) == EBUSY && pthread_mutex_unlock(&own) == 0);
}

static void same_address(void) {
    finish(start(nothing, NULL));
    for (volatile int abandons = 1; abandons >= 0; abandons--) use_own_mutex(abandons);
}

static void *leave_locked(void *mutex) {
    CHECK(pthread_mutex_lock(mutex) == 0);
    return NULL;
}

/* The one mutex is set up by assignment, and the other by a call, on a block's old bytes. */
static void new_after_stalled(void) {
    static pthread_mutex_t global = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_t *volatile littered = memset(malloc(sizeof global), FILLING, sizeof global);
    pthread_mutex_t *mutexes[] = {&global, littered};
    pthread_mutex_init(littered, NULL);
    for (int i = 0; i < 4; i++) {
        pthread_mutex_t *mutex = mutexes[i % 2];
        finish(start(leave_locked, mutex));
        CHECK(pthread_mutex_trylock(mutex) == EBUSY);
        *mutex = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER;
        CHECK(pthread_mutex_trylock(mutex) == 0 && pthread_mutex_unlock(mutex) == 0);
    }
}

static pthread_spinlock_t spin;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static sem_t begun;
static volatile long from = 100, to;

/* Takes all three kinds of lock, and ends in the middle of a transfer. After the post that cannot be discarded in any job that ends with it. */
static void *end_half_way(void *unused) {
    CHECK(pthread_mutex_lock(&mutex) == 0 && pthread_rwlock_wrlock(&settings) == 0 && pthread_spin_lock(&spin) == 0);
    from -= 30;
    pthread_cond_signal(&changed);
    sem_post(&begun);
    return unused;
}

static void *audit(void *way) {
    if (way == &mutex) pthread_mutex_lock(&mutex);
    if (way == &settings) pthread_rwlock_rdlock(&settings);
    if (way == &spin) pthread_spin_lock(&spin);
    if (way == &changed) {
        pthread_mutex_lock(&mutex);
        sem_post(&begun);
        while (from == 100) pthread_cond_wait(&changed, &mutex);
    }
    CHECK(from + to == 100);
    if (way == &settings) pthread_rwlock_unlock(&settings);
    else if (way == &spin) pthread_spin_unlock(&spin);
    else pthread_mutex_unlock(&mutex);
    return NULL;
}

static void half_way(void) {
    pthread_spin_init(&spin, PTHREAD_PROCESS_PRIVATE);
    sem_init(&begun, 0, 0);
    pthread_t waiter = start(audit, &changed);
    sem_wait(&begun);
    finish(start(end_half_way, NULL));
    pthread_t auditors[] = {waiter, start(audit, &mutex), start(audit, (void *)&spin)};
    struct timespec soon = after_ms(CLOCK_REALTIME, 500);
    CHECK(pthread_mutex_timedlock(&mutex, &soon) == ETIMEDOUT && pthread_mutex_trylock(&mutex) == EBUSY);
    CHECK(pthread_rwlock_timedrdlock(&settings, &soon) == ETIMEDOUT && pthread_rwlock_tryrdlock(&settings) == EBUSY);
    CHECK(pthread_rwlock_timedwrlock(&settings, &soon) == ETIMEDOUT);
    CHECK(pthread_rwlock_trywrlock(&settings) == EBUSY && pthread_spin_trylock(&spin) == EBUSY);

    to += 30;
    CHECK(pthread_mutex_unlock(&mutex) == 0 && pthread_spin_unlock(&spin) == 0);
    for (int i = 0; i < 3; i++) finish(auditors[i]);
    settings = (pthread_rwlock_t)PTHREAD_RWLOCK_INITIALIZER;
    finish(start(audit, &settings));

    finish(start(end_half_way, NULL));
    to += 30;
    pthread_mutex_init(&mutex, NULL), pthread_rwlock_init(&settings, NULL), pthread_spin_init(&spin, PTHREAD_PROCESS_PRIVATE);
    audit(&mutex), audit(&settings), audit((void *)&spin);
}

static void *try_after_main(void *main_thread) {
    pthread_join(*(pthread_t *)main_thread, NULL);
    struct timespec soon = after_ms(CLOCK_REALTIME, 100);
    CHECK(pthread_mutex_timedlock(&mutex, &soon) == ETIMEDOUT);
    return NULL;
}

static void main_half_way(void) {
    static pthread_t self;
    self = pthread_self();
    end_holding(NULL);
    start(try_after_main, &self);
    pthread_exit(NULL);
}

static void *try_to_write(void *lock) { return (void *)(long)pthread_rwlock_trywrlock(lock); }

/* Each lock goes out of scope while it is held. */
static __attribute__((noinline)) void abandon_locks(int writes, int is_assigned) {
    pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
    pthread_spinlock_t spin;
    if (!is_assigned) pthread_rwlock_init(&lock, NULL);
    CHECK(!(writes ? pthread_rwlock_wrlock : pthread_rwlock_rdlock)(&lock));
    CHECK(finish(start(try_to_write, &lock)) == (void *)EBUSY);
    CHECK(!pthread_spin_init(&spin, 0) && !pthread_spin_trylock(&spin));
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    if (!strcmp(arguments[1], "robust")) robust();
    if (!strcmp(arguments[1], "main-ends")) main_ends();
    if (!strcmp(arguments[1], "half-way")) half_way();
    if (!strcmp(arguments[1], "main-half-way")) main_half_way();
    if (!strcmp(arguments[1], "never-unlocked")) finish(start(end_holding, NULL)), end_holding(NULL);
    if (!strcmp(arguments[1], "tries")) tries();
    if (!strcmp(arguments[1], "preferred-writer")) preferred_writer();
    if (!strcmp(arguments[1], "same-address")) same_address();
    if (!strcmp(arguments[1], "plain-after-robust")) plain_after_robust();
    if (!strcmp(arguments[1], "new-after-stalled")) new_after_stalled();
    if (!strcmp(arguments[1], "abandoned")) for (int i = 0; i < 9; i++) abandon_locks(i & 2, i & 4);
    if (!strcmp(arguments[1], "reused")) reused();
    return 0;
}

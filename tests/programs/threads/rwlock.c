/* Readers share a read-write lock, and writers have it alone. */
#include "common.h"

static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
static pthread_barrier_t all_reading;
static long left, right, reads[TEAM];

static void *work(void *number) {
    long me = (long)number;
    pthread_rwlock_rdlock(&lock);
    pthread_barrier_wait(&all_reading);
    CHECK(pthread_rwlock_tryrdlock(&lock) == 0 && pthread_rwlock_unlock(&lock) == 0);
    CHECK(pthread_rwlock_trywrlock(&lock) == EBUSY);
    pthread_barrier_wait(&all_reading);
    pthread_rwlock_unlock(&lock);

    for (long i = 1; i <= 100; i++) {
        pthread_rwlock_rdlock(&lock);
        CHECK(left == -right);
        reads[me]++;
        pthread_rwlock_unlock(&lock);
        if (i % 5) continue;
        pthread_rwlock_wrlock(&lock);
        long all_reads = 0;
        for (int j = 0; j < TEAM; j++) all_reads += reads[j];
        CHECK(all_reads >= 5 * ++left);
        right--;
        pthread_rwlock_unlock(&lock);
    }
    return NULL;
}

static void *give_up(void *unused) {
    struct timespec soon = after_ms(CLOCK_REALTIME, 10);
    CHECK(pthread_rwlock_tryrdlock(&lock) == EBUSY);
    CHECK(pthread_rwlock_timedrdlock(&lock, &soon) == ETIMEDOUT);
    CHECK(pthread_rwlock_timedwrlock(&lock, &soon) == ETIMEDOUT);
    return unused;
}

static void *write_once(void *unused) {
    pthread_rwlock_wrlock(&lock);
    left++;
    pthread_rwlock_unlock(&lock);
    return unused;
}

static void *read_once(void *unused) {
    pthread_rwlock_rdlock(&lock);
    pthread_rwlock_unlock(&lock);
    return unused;
}

int main(void) {
    pthread_barrier_init(&all_reading, NULL, TEAM);
    team(work);

    pthread_rwlock_wrlock(&lock);
    CHECK(pthread_rwlock_wrlock(&lock) == EDEADLK && pthread_rwlock_rdlock(&lock) == EDEADLK);
    finish(start(give_up, NULL));
    pthread_rwlock_unlock(&lock);

    /* A waiting writer does not shut out a reader whom another reader waits for. */
    pthread_rwlock_rdlock(&lock);
    pthread_t writer = start(write_once, NULL);
    usleep(100000);
    finish(start(read_once, NULL));
    pthread_rwlock_unlock(&lock);
    finish(writer);
    printf("%ld %ld\n", left, right);
    return 0;
}

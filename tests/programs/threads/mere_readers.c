/* Readers that are not to block get a lock that has no writer. With an argument, a writer has died holding it. */
#include "common.h"
#include <signal.h>
#include <time.h>

static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;

/* It may give up once it has waited half a second for the others to pass, as on a crowded machine. */
static void *read_by_a_deadline_that_has_passed(void *unused) {
    for (int i = 0; i < 10; i++) {
        struct timespec began, now;
        clock_gettime(CLOCK_MONOTONIC, &began);
        int error = pthread_rwlock_timedrdlock(&lock, &(struct timespec){1, 0});
        clock_gettime(CLOCK_MONOTONIC, &now);
        CHECK(error ? error == ETIMEDOUT && now.tv_sec - began.tv_sec + (now.tv_nsec - began.tv_nsec) / 1e9 > 0.45 : pthread_rwlock_unlock(&lock) == 0);
    }
    return unused;
}

static void *try_to_read(void *unused) {
    for (int i = 0; i < 10; i++) CHECK(pthread_rwlock_tryrdlock(&lock) == 0 && pthread_rwlock_unlock(&lock) == 0);
    return unused;
}

static void *be_refused(void *unused) {
    CHECK(pthread_rwlock_timedrdlock(&lock, &(struct timespec){1, 0}) == ETIMEDOUT && pthread_rwlock_tryrdlock(&lock) == EBUSY);
    return unused;
}

static void *die_writing(void *unused) { return pthread_rwlock_wrlock(&lock), raise(SIGKILL), unused; }

int main(int argc, char **argv) {
    handle_deaths();
    if (argc > 1) pthread_join(start(die_writing, NULL), NULL), team(try_to_read);
    team(read_by_a_deadline_that_has_passed);
    CHECK(pthread_rwlock_wrlock(&lock) == 0);
    team(be_refused);
}

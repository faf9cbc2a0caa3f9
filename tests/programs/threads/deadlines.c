/* Threads read the monotonic clock in turn, and wait in every way until moments that `main` has chosen.
   With an argument they do so again and again, and poll with a timeout, until there is a file called `enough`. */
#include "common.h"
#include <poll.h>
#include <semaphore.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

/* Far less than the machines' uptimes differ by, and far more than a loaded machine is late by. */
enum { SLACK = 600, WAYS = 6 };

static struct timespec begun, moments[WAYS];
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static sem_t never;

static double since(clockid_t clock, struct timespec moment) {
    struct timespec now;
    CHECK(clock_gettime(clock, &now) == 0);
    return now.tv_sec - moment.tv_sec + (now.tv_nsec - moment.tv_nsec) / 1e9;
}

static void wait_until(int way, struct timespec *moment) {
    static __thread sem_t own;
    pthread_cond_t cond = PTHREAD_COND_INITIALIZER;
    uint64_t expiries;
    int timer;
    switch (way) {
    case 0: CHECK(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, moment, NULL) == 0); break;
    case 1: CHECK(sem_clockwait(&never, CLOCK_MONOTONIC, moment) == -1 && errno == ETIMEDOUT); break;
    case 2: CHECK(sem_init(&own, 0, 0) == 0 && sem_clockwait(&own, CLOCK_MONOTONIC, moment) == -1); break;
    case 3: CHECK(pthread_mutex_clocklock(&mutex, CLOCK_MONOTONIC, moment) == ETIMEDOUT); break;
    case 4: {
        pthread_mutex_t unused = PTHREAD_MUTEX_INITIALIZER;
        pthread_mutex_lock(&unused);
        while (pthread_cond_clockwait(&cond, &unused, CLOCK_MONOTONIC, moment) != ETIMEDOUT) continue;
        pthread_mutex_unlock(&unused);
        break;
    }
    default:
        timer = timerfd_create(CLOCK_MONOTONIC, 0);
        CHECK(timerfd_settime(timer, TFD_TIMER_ABSTIME, &(struct itimerspec){.it_value = *moment}, NULL) == 0);
        CHECK(read(timer, &expiries, sizeof expiries) > 0 && close(timer) == 0);
    }
}

static void check_clocks(void) {
    struct timespec direct;
    CHECK(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &direct) == 0);
    CHECK(since(CLOCK_MONOTONIC, direct) >= 0 && since(CLOCK_MONOTONIC, direct) < SLACK);
    CHECK(since(CLOCK_MONOTONIC, begun) > 0 && since(CLOCK_MONOTONIC, begun) < SLACK);
}

static void *wait_in_every_way(void *unused) {
    check_clocks();
    for (int way = 0; way < WAYS; way++) {
        wait_until(way, &moments[way]);
        CHECK(since(CLOCK_MONOTONIC, moments[way]) >= 0);
    }
    return unused;
}

static void *go_on_waiting(void *number) {
    while (access("enough", F_OK)) {
        struct timespec wall = after_ms(CLOCK_REALTIME, 1400), moment = after_ms(CLOCK_MONOTONIC, 1500);
        if ((long)number < WAYS - 1) wait_until((long)number, &moment);
        else CHECK(poll(NULL, 0, 1500) == 0);
        CHECK(since(CLOCK_REALTIME, wall) >= 0);
        check_clocks();
    }
    return NULL;
}

int main(int count, char **arguments) {
    begun = after_ms(CLOCK_MONOTONIC, 0);
    for (int way = 0; way < WAYS; way++) moments[way] = after_ms(CLOCK_MONOTONIC, 500 + 200 * way);
    CHECK(sem_init(&never, 0, 0) == 0 && pthread_mutex_lock(&mutex) == 0);
    team(count > 1 ? go_on_waiting : wait_in_every_way);
    check_clocks();
    puts("one clock");
}

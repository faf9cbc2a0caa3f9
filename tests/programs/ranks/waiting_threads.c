/* A rank's threads that wait in a region, end there, or meet each other's sections. */
#include "check.h"
#include <semaphore.h>
#include <signal.h>
#include <sys/time.h>

enum { MOST_RANKS = 4, ROUNDS = 20, POINTS = 4096 };

static struct box {
    sem_t has_come;
    pthread_mutex_t mutex;
    pthread_cond_t changed;
    long round, halo[ROUNDS];
} (*boxes)[2];
static struct {
    pthread_mutex_t first, second, third;
    long flag, count;
} *shared;
static long *far;

static void set_up(void) {
    boxes = region("boxes", MOST_RANKS * sizeof *boxes);
    shared = region("shared", sizeof *shared);
    far = (long *)region("far", 8 * MEGABYTE) + MEGABYTE / 4;
    for (int point = 0; point < POINTS; point++) EQUAL(far[point], 0);
    BARRIER();
}

static void lock(pthread_mutex_t *mutex) { OK(pthread_mutex_lock(mutex)); }
static void unlock(void *mutex) { OK(pthread_mutex_unlock(mutex)); }

static pthread_t start(void *(*body)(void *), void *argument) {
    pthread_t thread;
    OK(pthread_create(&thread, NULL, body, argument));
    return thread;
}

static long join(pthread_t thread) {
    void *result;
    OK(pthread_join(thread, &result));
    return (long)result;
}

static void await_flag(pthread_mutex_t *mutex) {
    for (long flag = 0; !flag; usleep(1000)) lock(mutex), flag = shared->flag, unlock(mutex);
}

static void a_buffer_that_has_changed_its_lock_can_be_cleared(void) {
    set_up();
    if (rank == 0) {
        lock(&shared->first);
        for (int point = 0; point < POINTS; point++) far[point] = 7;
        unlock(&shared->first);
        lock(&shared->third), shared->flag = 1, unlock(&shared->third);
    } else if (rank == 1) {
        await_flag(&shared->third);
        lock(&shared->second), memset(far, 0, POINTS * sizeof *far), unlock(&shared->second);
    }
    BARRIER();
    for (int point = 0; point < POINTS; point++) EQUAL(far[point], 0);
}

static pthread_barrier_t both;

static void *keep_a_section_open(void *mutex) {
    lock(mutex);
    shared->count++;
    pthread_barrier_wait(&both), pthread_barrier_wait(&both);
    unlock(mutex);
    return NULL;
}

static void an_inner_mutex_passes_on_what_was_stored_during_anothers_section(void) {
    set_up();
    if (rank == 1) {
        await_flag(&shared->third);
        EQUAL(*far, 42);
        lock(&shared->third), shared->flag = 0, unlock(&shared->third);
    } else if (rank == 0) {
        OK(pthread_barrier_init(&both, NULL, 2));
        pthread_t other = start(keep_a_section_open, &shared->first);
        pthread_barrier_wait(&both), *far = 42, pthread_barrier_wait(&both);
        join(other);
        lock(&shared->second);
        lock(&shared->third), shared->flag = 1, unlock(&shared->third);
        for (long flag = 1; flag; usleep(1000)) lock(&shared->third), flag = shared->flag, unlock(&shared->third);
        unlock(&shared->second);
    }
    BARRIER();
}

/* With a size it waits on a condition variable, which must never wake it for nothing. */
static void *receive(void *own) {
    struct box *box = own;
    for (int round = 0; round < ROUNDS; round++) {
        if (size) {
            lock(&box->mutex);
            if (box->round <= round) OK(pthread_cond_wait(&box->changed, &box->mutex));
            CHECK(box->round > round);
            unlock(&box->mutex);
        } else {
            OK(sem_wait(&box->has_come));
        }
        EQUAL(box->halo[round], 42 + round);
        pthread_barrier_wait(&both);
    }
    return NULL;
}

static void two_threads_wait_for_halos_while_the_first_sends_its_own(void) {
    set_up();
    OK(pthread_barrier_init(&both, NULL, 3));
    pthread_t left = start(receive, &boxes[rank][0]), right = start(receive, &boxes[rank][1]);
    for (int round = 0; round < ROUNDS; round++) {
        usleep(round ? round * 100 : 200000);
        for (int side = 0; side < 2; side++) {
            struct box *box = &boxes[(rank + (side ? 1 : ranks - 1)) % ranks][side];
            box->halo[round] = 42 + round;
            if (size) lock(&box->mutex), box->round++, OK(pthread_cond_signal(&box->changed)), unlock(&box->mutex);
            else OK(sem_post(&box->has_come));
        }
        pthread_barrier_wait(&both);
    }
    join(left), join(right);
}

static void *serve(void *unused) {
    for (int round = 0; round < ROUNDS; round++) {
        OK(sem_wait(&boxes[0]->has_come));
        far[round * PAGE] = boxes[0]->halo[round] + 1;
        OK(sem_post(&boxes[1]->has_come));
    }
    return unused;
}

static void a_thread_serves_another_rank_while_the_first_is_at_a_barrier(void) {
    set_up();
    pthread_t server = rank == 0 ? start(serve, NULL) : 0;
    for (int round = 0; round < ROUNDS; round++) {
        if (rank == 1) {
            boxes[0]->halo[round] = round;
            OK(sem_post(&boxes[0]->has_come));
            OK(sem_wait(&boxes[1]->has_come));
            boxes[1]->halo[round] = far[round * PAGE];
        }
        BARRIER();
        EQUAL(boxes[1]->halo[round], round + 1);
    }
    if (rank == 0) join(server);
}

static void *await_post(void *unused) {
    OK(sem_wait(&boxes[rank]->has_come));
    return unused;
}

/* The job is stopped once all its workers have been blocked for ten seconds, unless a thread may still go on. */
static void a_thread_waits_while_the_first_is_long_at_work(void) {
    set_up();
    pthread_t waiter = start(await_post, NULL);
    if (size) sleep(size), OK(sem_post(&boxes[rank]->has_come));
    join(waiter);
}

static void *log_until_told(void *unused) {
    while (access("told", F_OK)) fclose(fopen("/dev/null", "r")), usleep(size);
    return unused;
}

static void a_wait_that_makes_way_outlasts_a_restart(void) {
    set_up();
    pthread_t logger = start(log_until_told, NULL);
    fputs("ready\n", stderr);
    if (rank == 0) await_post(NULL);
    join(logger);
    if (rank == 1) OK(sem_post(&boxes[0]->has_come));
}

static void set_up_first(int type, int robustness) {
    pthread_mutexattr_t attributes;
    set_up();
    OK(pthread_mutexattr_init(&attributes));
    OK(pthread_mutexattr_settype(&attributes, type));
    OK(pthread_mutexattr_setrobust(&attributes, robustness));
    if (rank == 0) OK(pthread_mutex_init(&shared->first, &attributes));
    BARRIER();
}

static void only_its_own_thread_unlocks_a_mutex_that_knows_its_holder(void) {
    int types[] = {PTHREAD_MUTEX_ERRORCHECK, PTHREAD_MUTEX_RECURSIVE};
    OK(pthread_barrier_init(&both, NULL, 2));
    for (int index = 0; index < 2; index++) {
        set_up_first(types[index], PTHREAD_MUTEX_STALLED);
        pthread_t holder = start(keep_a_section_open, &shared->first);
        pthread_barrier_wait(&both);
        EQUAL(pthread_mutex_unlock(&shared->first), EPERM);
        EQUAL(pthread_cond_wait(&boxes[0]->changed, &shared->first), EPERM);
        pthread_barrier_wait(&both);
        join(holder);
    }
}

static void *end_within_a_section(void *unused) {
    lock(&shared->first);
    shared->count++;
    return unused;
}

static void a_thread_may_end_with_a_robust_mutex(void) {
    set_up_first(PTHREAD_MUTEX_DEFAULT, size ? PTHREAD_MUTEX_STALLED : PTHREAD_MUTEX_ROBUST);
    for (int heir = 0; heir < ranks; heir++) {
        if (rank == 0) join(start(end_within_a_section, NULL));
        BARRIER();
        if (rank == heir) {
            EQUAL(pthread_mutex_lock(&shared->first), EOWNERDEAD);
            EQUAL(shared->count, heir + 1);
            OK(pthread_mutex_consistent(&shared->first));
            unlock(&shared->first);
        }
        BARRIER();
    }
}

static void *await_signal(void *unused) {
    lock(&shared->first);
    pthread_cleanup_push(unlock, &shared->first);
    for (;;) OK(pthread_cond_wait(&boxes[rank]->changed, &shared->first));
    pthread_cleanup_pop(0);
    return unused;
}

static void a_thread_that_waits_can_be_cancelled(void) {
    set_up();
    for (int round = 0; round < ROUNDS; round++) {
        pthread_t waiter = start(round % 2 ? await_post : await_signal, NULL);
        usleep(round * round * 100);
        OK(pthread_cancel(waiter));
        EQUAL(join(waiter), PTHREAD_CANCELED);
    }
    pthread_t waiter = start(await_post, NULL);
    OK(sem_post(&boxes[rank]->has_come));
    EQUAL(join(waiter), 0);
    /* A wait for a mutex is no cancellation point, even once it has lasted for over a second. */
    BARRIER();
    if (rank == 1) lock(&shared->first);
    BARRIER();
    if (rank == 1) sleep(2), unlock(&shared->first);
    waiter = start(await_signal, NULL);
    OK(pthread_cancel(waiter));
    EQUAL(join(waiter), PTHREAD_CANCELED);
    BARRIER();
}

static void *lock_briefly(void *mutex) {
    struct timespec deadline = from_now(CLOCK_REALTIME, 10);
    long error = pthread_mutex_timedlock(mutex, &deadline);
    if (!error) shared->count++, unlock(mutex);
    return (void *)error;
}

static void a_timed_lock_takes_a_free_mutex_during_anothers_section(void) {
    set_up();
    lock(&shared->first);
    EQUAL(join(start(lock_briefly, &shared->first)), ETIMEDOUT);
    OK(join(start(lock_briefly, &shared->second)));
    unlock(&shared->first);
    BARRIER();
    EQUAL(shared->count, ranks);
}

static void post_a_tick(int signal) {
    static int ticks;
    far[ticks++] = 42;
    OK(sem_post(&boxes[0]->has_come));
    if (ticks < ROUNDS) OK(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 20000}, NULL));
}

static void *do_nothing(void *unused) { return unused; }

/* The size's first bit has it wait on a condition variable instead, and its second has it make a thread first. */
static void a_handler_posts_while_its_thread_waits_for_a_mutex(void) {
    set_up();
    if (size & 2) join(start(do_nothing, NULL));
    if (rank == (size & 1)) lock(&shared->first);
    BARRIER();
    if (rank == 0) {
        for (int round = 0; round < ROUNDS; round++) OK(sem_wait(&boxes[0]->has_come)), EQUAL(far[round], 42);
        if (size & 1) lock(&shared->first);
        shared->flag = 1, OK(pthread_cond_signal(&boxes[0]->changed));
    } else {
        signal(SIGALRM, post_a_tick), raise(SIGALRM);
        if (size & 1) OK(pthread_cond_wait(&boxes[0]->changed, &shared->first));
        else lock(&shared->first);
        CHECK(shared->flag);
    }
    unlock(&shared->first);
}

static void *arrive(void *barrier) { return (void *)(long)pthread_barrier_wait(barrier); }

static void two_threads_meet_at_a_barrier(void) {
    pthread_barrier_t *barrier = region("barrier", sizeof *barrier);
    OK(pthread_barrier_init(barrier, NULL, 2));
    pthread_t other = start(arrive, barrier);
    arrive(barrier), join(other);
}

MAIN(CASE(a_timed_lock_takes_a_free_mutex_during_anothers_section), CASE(a_handler_posts_while_its_thread_waits_for_a_mutex),
     CASE(two_threads_meet_at_a_barrier),
     CASE(a_buffer_that_has_changed_its_lock_can_be_cleared), CASE(an_inner_mutex_passes_on_what_was_stored_during_anothers_section),
     CASE(two_threads_wait_for_halos_while_the_first_sends_its_own), CASE(a_thread_serves_another_rank_while_the_first_is_at_a_barrier),
     CASE(a_thread_waits_while_the_first_is_long_at_work), CASE(only_its_own_thread_unlocks_a_mutex_that_knows_its_holder),
     CASE(a_thread_may_end_with_a_robust_mutex), CASE(a_thread_that_waits_can_be_cancelled), CASE(a_wait_that_makes_way_outlasts_a_restart))

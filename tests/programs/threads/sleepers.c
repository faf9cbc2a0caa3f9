// `main` works under a mutex beside threads that sleep.
//   idle    each sleeps in its own way until the end, or has ended
//   alarm   an idle thread of OpenMP's has set an alarm
//   waking  they keep waking, by a deadline, a signal of main's, a pipe or a handler, and work on the same data
#include <assert.h>
#include <fcntl.h>
#include <omp.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { SECTIONS = 100000, ROUNDS = 12, PAGES = 8, SLEEPERS = 6 };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER, inner = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t cond = PTHREAD_COND_INITIALIZER, never = PTHREAD_COND_INITIALIZER;
static sem_t semaphore;
static int ends[2], is_over, orders, started;
static long counts[PAGES][512], by_threads;
static atomic_long atomic_count, handled;
static atomic_int flag;

// To be called with the mutex held.
static void count(void) {
    pthread_mutex_lock(&inner);
    for (int page = 1; page < PAGES; page++) assert(counts[page][0] == counts[0][0]);
    for (int page = 0; page < PAGES; page++) counts[page][0]++;
    pthread_mutex_unlock(&inner);
}

static long work(long by_thread) {
    pthread_mutex_lock(&mutex);
    count();
    long seen = by_threads += by_thread;
    pthread_mutex_unlock(&mutex);
    atomic_count++;
    return seen;
}

static void *idle(void *way) {
    char byte;
    work(1);
    switch ((long)way) {
    case 0:
        pthread_mutex_lock(&mutex);
        while (!is_over) pthread_cond_wait(&cond, &mutex);
        pthread_mutex_unlock(&mutex);
        break;
    case 1: sem_wait(&semaphore); break;
    case 2: assert(read(ends[0], &byte, 1) == 1); break;
    case 3: sleep(100000); break;
    case 4: poll(NULL, 0, -1); break;
    default: return NULL;
    }
    work(1);
    return NULL;
}

static void note(int signal) {
    handled++;
    sem_post(&semaphore);
}

static void *waking(void *way) {
    for (int round = 0; round < ROUNDS; round++) {
        struct timespec soon;
        char byte;
        clock_gettime(CLOCK_REALTIME, &soon);
        soon.tv_nsec += 150000000, soon.tv_sec += soon.tv_nsec / 1000000000, soon.tv_nsec %= 1000000000;
        switch ((long)way) {
        case 0:
        case 1:
            pthread_mutex_lock(&mutex);
            if (way) pthread_cond_timedwait(&never, &mutex, &soon);
            while (!way && orders <= round) pthread_cond_wait(&cond, &mutex);
            count(), by_threads++, atomic_count++;
            pthread_mutex_unlock(&mutex);
            continue;
        case 2: assert(read(ends[0], &byte, 1) == 1); break;
        case 3: usleep(170000); break;
        case 4: while (sem_wait(&semaphore)) {}
        }
        work(1);
    }
    return NULL;
}

// `main` waits for each of these steps without a call that this thread could notice.
static void *late(void *_) {
    usleep(200000);
    flag = 1;
    usleep(200000);
    close(open("fifo", O_WRONLY));
    usleep(200000);
    assert(write(ends[1], "x", 1) == 1);
    usleep(200000);
    pthread_mutex_lock(&mutex);
    assert(!strcmp(getenv("SET_BY_MAIN") ?: "unset", started ? "yes" : "unset"));
    pthread_mutex_unlock(&mutex);
    return NULL;
}

static long work_for(int sections) {
    for (int section = 0; section < sections; section++) work(0);
    return sections;
}

int main(int count, char **words) {
    pthread_t threads[SLEEPERS];
    long mine = 0;
    char byte;
    assert(!pipe(ends) && !sem_init(&semaphore, 0, 0));
    signal(SIGALRM, note);
    if (!strcmp(words[1], "idle")) {
        for (long way = 0; way < SLEEPERS; way++) pthread_create(&threads[way], NULL, idle, (void *)way);
        for (; mine++, work(0) < SLEEPERS;) usleep(10000);
        mine += work_for(SECTIONS);
        pthread_mutex_lock(&mutex);
        is_over = 1;
        pthread_cond_signal(&cond);
        pthread_mutex_unlock(&mutex);
        assert(!sem_post(&semaphore) && write(ends[1], "x", 1) == 1);
        for (int way = 0; way < 3; way++) pthread_join(threads[way], NULL);
    } else if (!strcmp(words[1], "alarm")) {
#pragma omp parallel num_threads(3)
        if (omp_get_thread_num() == 2) ualarm(300000, 0);
        for (mine = work_for(SECTIONS); !handled; mine++) work(0);
#pragma omp parallel num_threads(3) reduction(+ : mine)
        mine += work_for(2);
    } else {
        for (long way = 0; way < 5; way++) pthread_create(&threads[way], NULL, waking, (void *)way);
        for (int round = 0; round < ROUNDS; round++) {
            mine += work_for(400);
            pthread_kill(threads[round % 2 ? 0 : 4], SIGALRM);
            for (mine += work_for(400); handled <= round; mine++) work(0);
            assert(write(ends[1], "x", 1) == 1);
            mine += work_for(400);
            pthread_mutex_lock(&mutex);
            orders++;
            pthread_cond_signal(&cond);
            pthread_mutex_unlock(&mutex);
        }
        while (mine++, work(0) < 5 * ROUNDS) {}
        for (int way = 0; way < 5; way++) pthread_join(threads[way], NULL);

        unlink("fifo");
        assert(!mkfifo("fifo", 0600));
        pthread_create(&threads[0], NULL, late, NULL);
        for (mine += work_for(200); !flag;) {}
        mine += work_for(200);
        close(open("fifo", O_RDONLY));
        mine += work_for(200);
        assert(read(ends[0], &byte, 1) == 1);
        mine += work_for(200);
        pthread_mutex_lock(&mutex);
        setenv("SET_BY_MAIN", "yes", started = 1);
        pthread_mutex_unlock(&mutex);
        pthread_join(threads[0], NULL);
    }
    printf("%ld by threads, %ld lost, %ld atomics lost\n", by_threads, mine + by_threads - counts[PAGES - 1][0], mine + by_threads - atomic_count);
}

/* A rank exits just as a mutex is granted to it. What it has stored is in no section of the program's. */
#include "check.h"
#include <signal.h>
#include <sys/stat.h>

static struct {
    pthread_mutex_t mutex;
    long beats;
} *progress;
static long *results;

static void find_regions(void) {
    progress = region("progress", sizeof *progress);
    results = region("results", ranks * sizeof *results);
}

static void check_results(void) {
    BARRIER();
    for (int other = 1; other < ranks; other++) EQUAL(results[other], 42);
}

static void *beat(void *own_beats) {
    for (;; ++*(_Atomic int *)own_beats) {
        OK(pthread_mutex_lock(&progress->mutex));
        progress->beats++;
        OK(pthread_mutex_unlock(&progress->mutex));
    }
}

static void to_another_thread(void) {
    static _Atomic int own_beats;
    pthread_t thread;
    find_regions();
    if (rank == 0) return check_results();
    OK(pthread_create(&thread, NULL, beat, &own_beats));
    while (own_beats < 20 * rank) usleep(1000);
    results[rank] = 42;
}

static void await(const char *name) {
    while (access(name, F_OK)) usleep(1000);
}

static void finish(int number) {
    (void)number;
    OK(mkdir("handling", 0700));
    await("granted");
    results[rank] = 42;
    size ? quick_exit(0) : _exit(0);
}

static void beneath_a_handler(void) {
    find_regions();
    if (rank == 0) OK(pthread_mutex_lock(&progress->mutex));
    BARRIER();
    signal(SIGUSR1, rank == 0 ? SIG_IGN : finish);
    if (rank == 1) CHECK(pthread_mutex_lock(&progress->mutex) < 0);
    await("handling");
    OK(pthread_mutex_unlock(&progress->mutex));
    if (!pthread_mutex_trylock(&progress->mutex)) OK(pthread_mutex_unlock(&progress->mutex));
    OK(mkdir("granted", 0700));
    check_results();
}

MAIN(CASE(to_another_thread), CASE(beneath_a_handler))

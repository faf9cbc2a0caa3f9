// What threads cost before they do any work: starting them, an empty barrier, and joining them.
//
//   make build/barriers
//   lockclock run --nodes 16 --workers-per-node 4 -- build/barriers --threads 64
//
// `create_ms` is until main's last pthread_create has returned, and `start_ms` until every thread has run and
// met the others once. Each barrier is timed by the first thread. No two machines' clocks are compared.
#include "common.h"

enum { WARM_UP = 20 };

static long threads = 4, barriers = 1000;
static pthread_barrier_t started, stepping;
static double mean, median, slow;

static int ascending(const void *a, const void *b) {
    return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

// The times stay on this thread's stack, so that a barrier has no write to pass on.
static void time_barriers(void) {
    double times[barriers], began = now(), last = began;
    for (long i = 0; i < barriers; i++) {
        pthread_barrier_wait(&stepping);
        double moment = now();
        times[i] = moment - last;
        last = moment;
    }
    qsort(times, barriers, sizeof *times, ascending);
    mean = (last - began) / barriers, median = times[barriers / 2], slow = times[barriers * 99 / 100];
}

static void *work(void *number) {
    long count = barriers;
    pthread_barrier_wait(&started);
    for (long i = 0; i < WARM_UP; i++) pthread_barrier_wait(&stepping);
    if ((long)number == 0) return time_barriers(), NULL;
    for (long i = 0; i < count; i++) pthread_barrier_wait(&stepping);
    return NULL;
}

int main(int argc, char **argv) {
    parse(argc, argv, (Option[]){{"--threads", &threads}, {"--barriers", &barriers}, {NULL, NULL}});
    require(threads > 0 && barriers > 0 && barriers <= 100000, "give some threads, and 1 to 100000 barriers");
    pthread_t *handles = zeroed(threads, sizeof *handles);
    pthread_barrier_init(&started, NULL, threads + 1);
    pthread_barrier_init(&stepping, NULL, threads);

    double began = now();
    for (long i = 0; i < threads; i++) require(!pthread_create(&handles[i], NULL, work, (void *)i), "no thread");
    double created = now();
    pthread_barrier_wait(&started);
    double running = now();
    pthread_join(handles[0], NULL);
    double ending = now();
    for (long i = 1; i < threads; i++) pthread_join(handles[i], NULL);
    printf("{\"create_ms\":%.1f,\"start_ms\":%.1f,\"barrier_us\":%.1f,\"barrier_p50_us\":%.1f,\"barrier_p99_us\":%.1f,"
           "\"join_ms\":%.1f}\n", (created - began) * 1e3, (running - began) * 1e3, mean * 1e6, median * 1e6,
           slow * 1e6, (now() - ending) * 1e3);
}

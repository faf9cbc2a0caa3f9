/* Measures how long a failure holds up each lock. Ranks 2i and 2i+1 share lock i and use it without rest.
 * Half way through, rank 0 takes its lock and kills itself or its node. Each survivor prints its rank and its
 * longest section in milliseconds, so rank 1's line is the time until the dead holder's lock is served again.
 *
 *     lockclock run --nodes 8 --ranks 32 --on-failure continue -- ./outage worker|node|nothing
 */
#include <lockclock.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { WARM_MS = 1000, FAILURE_MS = 2000, END_MS = 5000 };

struct record {
    pthread_mutex_t lock;
    unsigned char bytes[320];
};

static double milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

int main(int argc, char **argv) {
    if (argc != 2) return 2;
    lockclock_handles_deaths();
    int rank = lockclock_rank();
    struct record *record = lockclock_region("records", lockclock_ranks() * sizeof *record);
    record += rank / 2;
    pid_t victim = rank != 0 ? 0 : !strcmp(argv[1], "worker") ? getpid() : !strcmp(argv[1], "node") ? getppid() : 0;
    lockclock_barrier();
    double start = milliseconds(), longest = 0;
    for (double before = 0, after; before < END_MS; before = after) {
        pthread_mutex_lock(&record->lock);
        memset(record->bytes, record->bytes[0] + 1, sizeof record->bytes);
        if (victim && before > FAILURE_MS) {
            kill(victim, SIGKILL);
            pause();
        }
        pthread_mutex_unlock(&record->lock);
        after = milliseconds() - start;
        if (before > WARM_MS && after - before > longest) longest = after - before;
    }
    printf("%d %.1f\n", rank, longest);
    return 0;
}

// Every rank adds to one counter, and keeps a count of its own under the same lock.
//
//   counter N      N times each
//   counter FILE   until FILE exists
//   counter N cold also loads from one fresh page and stores to another, which takes a fault of each kind
//
// The first living rank prints the total, and fails unless it is the sum of the ranks' own counts.
#include <ctype.h>
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

typedef struct {
    pthread_mutex_t lock;
    long total;
    long counts[];
} Shared;

// The sections may take no fault at all, since a grant brings the page that it predicts.
static void touch_cold_pages(int rank) {
    char name[32];
    snprintf(name, sizeof name, "cold %d", rank);
    volatile char *cold = lockclock_region(name, 1 << 24);
    cold[1 << 23] = cold[0] + 1;
}

int main(int argc, char **argv) {
    if (argc != 2 && argc != 3) return 2;
    lockclock_handles_deaths();
    int rank = lockclock_rank(), ranks = lockclock_ranks();
    long limit = isdigit(argv[1][0]) ? atol(argv[1]) : -1;
    Shared *shared = lockclock_region("counter", sizeof(Shared) + ranks * sizeof(long));
    lockclock_barrier();
    if (limit < 0) {
        printf("rank %d is running\n", rank);
        fflush(stdout);
    }

    long mine = 0;
    for (; limit < 0 ? access(argv[1], F_OK) != 0 : mine < limit; mine++) {
        pthread_mutex_lock(&shared->lock);
        shared->total++;
        shared->counts[rank]++;
        pthread_mutex_unlock(&shared->lock);
        if (limit < 0) usleep(1000);
    }
    lockclock_barrier();

    long sum = 0;
    int first = 0;
    for (int other = 0; other < ranks; other++) sum += shared->counts[other];
    if (argc == 3) touch_cold_pages(rank);
    while (!lockclock_alive(first)) first++;
    lockclock_barrier();  // a rank that has left is not alive either
    if (rank == first) printf("total %ld\n", shared->total);
    return sum != shared->total || shared->counts[rank] != mine;
}

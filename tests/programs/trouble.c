// Ranks that get into trouble, of the kind that the argument names.
#include <errno.h>
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

// Ranks 0 and 1 each take one lock and want the other's. With patience, rank 1 gives up after that long.
static int embrace(int patience) {
    pthread_mutex_t *locks = lockclock_region("locks", 2 * sizeof *locks);
    int rank = lockclock_rank();
    if (rank < 2) pthread_mutex_lock(&locks[rank]);
    lockclock_barrier();
    if (rank == 1 && patience) {
        pthread_mutex_timedlock(&locks[0], &(struct timespec){.tv_sec = time(NULL) + patience});
        pthread_mutex_unlock(&locks[1]);
    } else if (rank < 2) {
        pthread_mutex_lock(&locks[1 - rank]);
    }
    return lockclock_barrier();
}

// Each rank but the first overwrites the memory that it shares with its node. The first must go on.
static int scribble(void) {
    pthread_mutex_t *lock = lockclock_region("lock", sizeof *lock);
    int rank = lockclock_rank();
    lockclock_barrier();
    if (rank > 0) {
        srand(rank);
        char line[512];
        unsigned char *from, *to;
        for (FILE *maps = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, maps);)
            if (strstr(line, "memfd:lockclock") && sscanf(line, "%p-%p", &from, &to) == 2)
                for (; from < to; from++) *from = (int[]){rand(), 0xFF, 0, rand() % 4}[rank % 4];
        alarm(2);
        for (;;) pthread_mutex_lock(lock), pthread_mutex_unlock(lock);
    }
    for (int other = 1; other < lockclock_ranks(); other++)
        while (lockclock_alive(other)) pthread_mutex_lock(lock), pthread_mutex_unlock(lock), usleep(1000);
    puts("rank 0 went on");
    return 0;
}

// Writes ever more memory under a lock, once the file "go" exists.
static int fill(void) {
    enum { STEP = 1 << 20, STEPS = 4096 };
    pthread_mutex_t *lock = lockclock_region("lock", sizeof *lock);
    char *bytes = lockclock_region("bytes", (size_t)STEP * STEPS);
    if (!bytes) return errno == ENOMEM ? 12 : 1;
    while (access("go", F_OK)) usleep(1000);
    for (size_t step = 0; step < STEPS; step++) {
        pthread_mutex_lock(lock);
        memset(bytes + step * STEP, 1 + lockclock_rank(), STEP);
        pthread_mutex_unlock(lock);
    }
    return 0;
}

int main(int argc, char **argv) {
    if (argc < 2) return 2;
    if (!strcmp(argv[1], "embrace")) return embrace(argc > 2 ? atoi(argv[2]) : 0);
    return strcmp(argv[1], "scribble") ? fill() : scribble();
}

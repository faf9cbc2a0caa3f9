// Usage: last_word [ROUNDS]. Saves 1, rests until `go` exists, saves 2 and ends at once.
//
// Each round before that last write rewrites 4 MB, so that the logs are compacted.
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

struct shared {
    pthread_mutex_t lock;
    long word;
    char ballast[4 << 20];
};

static void save(struct shared *shared, long word) {
    pthread_mutex_lock(&shared->lock);
    shared->word = word;
    pthread_mutex_unlock(&shared->lock);
}

int main(int count, char **arguments) {
    struct shared *shared = lockclock_region("shared", sizeof *shared);
    printf("found %ld\n", shared->word);
    save(shared, 1);
    puts("resting"), fflush(stdout);
    while (access("go", F_OK)) usleep(10000);
    for (int round = count > 1 ? atoi(arguments[1]) : 0; round > 0; round--) {
        memset(shared->ballast, round, sizeof shared->ballast);
        lockclock_barrier();
    }
    save(shared, 2);
    return 0;
}

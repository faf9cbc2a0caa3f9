/* Data is written under one mutex, handed over through a second, and read under a third or under none.
 * With an argument, a thread holds a mutex for good meanwhile, whose data lies on the same page. */
#include "common.h"

#define PAGED __attribute__((aligned(4096)))
enum { ROUNDS = 120, FAR = 1500 };

static struct { pthread_mutex_t mutex; long round; } PAGED writing, baton, reading, frozen;
static long PAGED data[2048];
static pthread_barrier_t has_frozen;

static void *relay(void *number) {
    for (long round = (long)number; round < ROUNDS; round += TEAM) {
        for (long seen = -1; seen != round;) {
            pthread_mutex_lock(&baton.mutex);
            seen = baton.round;
            pthread_mutex_unlock(&baton.mutex);
        }
        if (round % 5 == 0) pthread_mutex_lock(&reading.mutex);
        CHECK(data[0] == round % 2 && data[FAR] == round);
        if (round % 5 == 0) pthread_mutex_unlock(&reading.mutex);

        pthread_mutex_lock(&writing.mutex);
        data[0] = (round + 1) % 2, data[FAR] = round + 1;
        pthread_mutex_unlock(&writing.mutex);

        pthread_mutex_lock(&baton.mutex);
        baton.round = round + 1;
        pthread_mutex_unlock(&baton.mutex);
    }
    return NULL;
}

static void *freeze(void *unused) {
    pthread_mutex_lock(&frozen.mutex);
    data[1] = 1;
    pthread_mutex_unlock(&frozen.mutex);
    pthread_mutex_lock(&frozen.mutex);
    pthread_barrier_wait(&has_frozen);
    data[2] = 1;
    for (;;) pause();
    return unused;
}

int main(int argc, char **argv) {
    (void)argv;
    if (argc > 1) {
        pthread_barrier_init(&has_frozen, NULL, 2);
        start(freeze, NULL);
        pthread_barrier_wait(&has_frozen);
    }
    team(relay);
    printf("%ld hand-overs, and %ld from before the freeze\n", data[FAR], data[1]);
    return 0;
}

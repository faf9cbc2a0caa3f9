/* Starts four threads for each of 200 shots, and prints what they have added up. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

enum { THREADS = 4 };
static long sums[THREADS];

static void *work(void *me) {
    sums[(long)me] += VERSION;
    usleep(40000);
    return NULL;
}

int main(void) {
    for (int shot = 0; shot < 200; shot++) {
        pthread_t threads[THREADS];
        for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
        for (long i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
        usleep(40000);
        fprintf(stderr, "at %d\n", shot);
    }
    printf("%ld\n", sums[0] + sums[1] + sums[2] + sums[3]);
    return 0;
}

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int uses_rand;

static void *simulate(void *number) {
    unsigned seed = (long)number;
    double sum = 0;
    for (int trial = 0; trial < 200000; trial++) {
        double x = (uses_rand ? rand() : rand_r(&seed)) / (double)RAND_MAX;
        for (int step = 0; step < 2000; step++) x = x * 0.999 + 0.5 / (1 + x);
        sum += x;
    }
    return (void *)(long)sum;
}

int main(int argc, char **argv) {
    uses_rand = !strcmp(argv[1], "trigger");
    pthread_t threads[4];
    long total = 0;
    for (long i = 0; i < 4; i++) pthread_create(&threads[i], 0, simulate, (void *)i);
    for (int i = 0; i < 4; i++) {
        void *sum;
        pthread_join(threads[i], &sum);
        total += (long)sum;
    }
    printf("mean %.1f\n", total / 8e5);
}

// main stacks a shot into an image under `critical`. A helper thread wakes meanwhile, and adds to one sample under the same `critical`.
#include <omp.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

enum { SAMPLES = 100000, MARK = 1000000077 };
static long image[SAMPLES], trial[SAMPLES], part[SAMPLES], lines;
static pthread_mutex_t log_lock = PTHREAD_MUTEX_INITIALIZER;

static void *helper(void *unused) {
    usleep(1000000);
#pragma omp critical
    image[5] += MARK;
    return NULL;
}

// So many passes take about four seconds here.
static long enough_passes(void) {
    long passes = 0;
    for (double began = omp_get_wtime(); omp_get_wtime() - began < 0.4; passes++)
        for (int i = 0; i < SAMPLES; i++) trial[i] += part[i];
    return trial[5] * 10;
}

int main(void) {
#pragma omp parallel for
    for (int i = 0; i < SAMPLES; i++) part[i] = 1;
    long passes = enough_passes();
    pthread_t thread;
    pthread_create(&thread, NULL, helper, NULL);
    usleep(300000);
    for (int i = 0; i < 200; i++) {
        pthread_mutex_lock(&log_lock);
        lines++;
        pthread_mutex_unlock(&log_lock);
    }
#pragma omp critical
    for (long pass = 0; pass < passes; pass++)
        for (int i = 0; i < SAMPLES; i++) image[i] += part[i];
    pthread_join(thread, NULL);
    printf("%s the sample is %ld, and the additions come to %ld\n", image[5] == MARK + passes ? "RIGHT" : "WRONG", image[5], MARK + passes);
}

/* A thread hands one number over from within its section. The other gets it in a vector that a function returns. */
#include "common.h"
#include <immintrin.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t barrier;
static double numbers[4];

__attribute__((noipa, target("avx"))) static __m256d load(const double *from) { return _mm256_loadu_pd(from); }

__attribute__((target("avx"))) static double lane_of(int lane) { return load(numbers)[lane]; }

static void *hand_over(void *unused) {
    for (int lane = 0; lane < 4; lane++) {
        pthread_mutex_lock(&mutex);
        numbers[lane] = lane + 1;
        pthread_barrier_wait(&barrier);
        usleep(200000);
        pthread_mutex_unlock(&mutex);
        pthread_barrier_wait(&barrier);
    }
    return unused;
}

static void *use(void *unused) {
    for (int lane = 0; lane < 4; lane++) {
        pthread_barrier_wait(&barrier);
        printf("%g\n", __builtin_cpu_supports("avx") ? lane_of(lane) : numbers[lane]);
        pthread_barrier_wait(&barrier);
    }
    return unused;
}

int main(void) {
    handle_deaths();
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t giver = start(hand_over, NULL), user = start(use, NULL);
    finish(giver), finish(user);
    return 0;
}

/* An adjoint's steps: a stencil in slabs, and then atomic updates all over its field, beside a thread that sleeps as a progress bar's does.
 * That wakes once between two steps. With the argument "restless" it wakes every millisecond, whatever the team is doing. */
#include "trips.h"
#include <pthread.h>
#include <time.h>

enum { NX = 256, NZ = 2048, STEPS = 24, RECEIVERS = 2 * NX };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t asked = PTHREAD_COND_INITIALIZER, answered = PTHREAD_COND_INITIALIZER;
static int questions, answers, is_over;

static void *monitor(void *is_restless) {
    pthread_mutex_lock(&mutex);
    while (!is_over) {
        answers = questions;
        pthread_cond_signal(&answered);
        if (is_restless) {
            pthread_mutex_unlock(&mutex);
            nanosleep(&(struct timespec){.tv_nsec = 1000000}, NULL);
            pthread_mutex_lock(&mutex);
        } else {
            pthread_cond_wait(&asked, &mutex);
        }
    }
    pthread_mutex_unlock(&mutex);
    return NULL;
}

static void wake_monitor(int for_good) {
    pthread_mutex_lock(&mutex);
    questions++, is_over = for_good;
    pthread_cond_signal(&asked);
    while (!for_good && answers < questions) pthread_cond_wait(&answered, &mutex);
    pthread_mutex_unlock(&mutex);
}

int main(int count, char **words) {
    unsigned *u = calloc(NX * NZ, sizeof *u), *v = calloc(NX * NZ, sizeof *v), sum = 0, expected = 0;
    pthread_t thread;
    CHECK(!pthread_create(&thread, NULL, monitor, count > 1 && !strcmp(words[1], "restless") ? &thread : NULL));
    for (int step = 0; step < STEPS; step++) {
        if (step % (STEPS / 2) == 0) wake_monitor(0);
#pragma omp parallel for
        for (int x = 0; x < NX; x++)
            for (int z = 0; z < NZ; z++) v[x * NZ + z] = u[(x + 1) % NX * NZ + z] + 1;
#pragma omp parallel for
        for (int receiver = 0; receiver < RECEIVERS; receiver++) {
#pragma omp atomic
            v[receiver * (NX * NZ / RECEIVERS)] += receiver;
        }
        unsigned *old = u;
        u = v, v = old;
        expected += NX * NZ + RECEIVERS * (RECEIVERS - 1) / 2;
    }
    wake_monitor(1);
    CHECK(!pthread_join(thread, NULL));
    for (int i = 0; i < NX * NZ; i++) sum += u[i];
    CHECK(sum == expected);
}

/* One thread is paused for four seconds within its section. Another then makes a section under another lock, on other bytes of
   the same page. In the control those lie on another page. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static _Alignas(4096) struct { pthread_mutex_t mutex; volatile long count; } records[20000];
static pthread_barrier_t barrier;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static void *count(void *unused) {
    char script[100];
    sprintf(script, "sleep 1; kill -STOP %d; sleep 4; kill -CONT %d", gettid(), gettid());
    FILE *pauser = popen(script, "r");
    pthread_barrier_wait(&barrier);
    pthread_mutex_lock(&records[0].mutex);
    for (double end = now() + 3; now() < end;) records[0].count++;
    pthread_mutex_unlock(&records[0].mutex);
    pclose(pauser);
    return unused;
}

static void *update(void *index) {
    pthread_barrier_wait(&barrier);
    sleep(2);
    double began = now();
    pthread_mutex_lock(&records[(long)index].mutex);
    records[(long)index].count++;
    pthread_mutex_unlock(&records[(long)index].mutex);
    double took = now() - began;
    printf("%s: the section under the other lock took %.2f s\n", took > 2 ? "WRONG" : "RIGHT", took);
    return 0;
}

int main(int words, char **unused) {
    pthread_t threads[2];
    pthread_barrier_init(&barrier, 0, 2);
    pthread_create(threads, 0, count, 0);
    pthread_create(threads + 1, 0, update, (void *)(words > 1 ? 19999L : 1L));
    for (int i = 0; i < 2; i++) pthread_join(threads[i], 0);
}

// Threads rewrite the file "progress" with no lock, with "equal" lines or numbered ones. `main` says "at one" once each has done so
// many times, and ends when a file "one" appears. If they are "busy", they go on until then.
#include <assert.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { THREADS = 6, SHOTS = 200 };

static const char *scene;
static pthread_barrier_t barrier;

static void report(long shot) {
    FILE *file = fopen("progress", "w");
    assert(file && fprintf(file, "shot %ld is done\n", strstr(scene, "equal") ? 7 : shot) > 0 && !fclose(file));
}

static void *work(void *argument) {
    long shot = (intptr_t)argument * SHOTS;
    pthread_barrier_wait(&barrier);
    for (int count = 0; count < SHOTS; count++) report(shot++);
    pthread_barrier_wait(&barrier);
    while (strstr(scene, "busy") && access("one", F_OK)) report(shot++);
    return NULL;
}

int main(int argc, char **argv) {
    assert(argc == 2);
    scene = argv[1];
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS + 1);
    for (intptr_t it = 0; it < THREADS; it++) assert(!pthread_create(&threads[it], NULL, work, (void *)it));
    pthread_barrier_wait(&barrier);
    pthread_barrier_wait(&barrier);
    fputs("at one\n", stderr);
    while (access("one", F_OK)) usleep(5000);
    for (int it = 0; it < THREADS; it++) pthread_join(threads[it], NULL);
    char line[5] = "";
    FILE *file = fopen("progress", "r");
    puts(file && fgets(line, sizeof line, file) && !strcmp(line, "shot") ? "right" : "wrong");
}

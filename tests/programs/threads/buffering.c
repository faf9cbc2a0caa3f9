// How standard output is buffered is the whole program's. A thread prints, and then crashes or starts a child.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

static pthread_barrier_t barrier;
static const char *story;

static int is(const char *name) { return strcmp(story, name) == 0; }

static void *work(void *unused) {
    if (is("own")) setlinebuf(stdout);
    pthread_barrier_wait(&barrier);
    pthread_barrier_wait(&barrier);
    if (is("own")) return unused;
    printf(is("late") ? "step %d\n" : "step %d: ", 1);
    if (!is("child") || system("echo child") != 0) abort();
    return unused;
}

int main(int count, char **arguments) {
    pthread_t thread;
    story = arguments[count - 1];
    mkdir("out", 0777);
    if (is("crash") || is("child")) setbuf(stdout, NULL);
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_create(&thread, NULL, work, NULL);
    pthread_barrier_wait(&barrier);
    if (is("late")) setlinebuf(stdout);
    pthread_barrier_wait(&barrier);
    pthread_join(thread, NULL);
    if (is("own")) puts("last"), abort();
}

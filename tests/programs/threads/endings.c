/* The ways in which a program ends, and what must be flushed and run on the way. */
#include "common.h"
#include <semaphore.h>

static sem_t printed;
static pthread_t main_thread;
static int progress;

static void farewell(void) { printf("atexit saw %d\n", progress); }
__attribute__((destructor)) static void last(void) { puts("destructor"); }

static void *print_and_sleep(void *unused) {
    FILE *file = fopen("unclosed.txt", "w");
    fputs("never closed\n", file);
    puts("from a thread that never ends");
    sem_post(&printed);
    for (;;) pause();
    return unused;
}

static void *call_exit(void *unused) {
    progress = 2;
    exit(7);
    return unused;
}

static void *call_raw_exit(void *unused) {
    _exit(5);
    return unused;
}

static void *outlive_main(void *unused) {
    printf("main left with %ld\n", (long)finish(main_thread));
    progress = 3;
    return unused;
}

int main(int argc, char **argv) {
    CHECK(argc == 2);
    main_thread = pthread_self();
    sem_init(&printed, 0, 0);
    atexit(farewell);
    progress = 1;
    if (strcmp(argv[1], "raw") == 0) finish(start(call_raw_exit, NULL));
    if (strcmp(argv[1], "pthread_exit") == 0) {
        start(outlive_main, NULL);
        pthread_exit((void *)11);
    }
    start(print_and_sleep, NULL);
    sem_wait(&printed);
    if (strcmp(argv[1], "exit") == 0) finish(start(call_exit, NULL));
    return 3;
}

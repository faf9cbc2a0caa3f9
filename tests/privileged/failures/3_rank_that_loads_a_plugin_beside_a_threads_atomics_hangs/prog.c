#include <dlfcn.h>
#include <lockclock.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>

static atomic_long *tickets;
static atomic_int is_done;

static void *draw(void *_) {
    while (!is_done) ++*tickets;
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t thread;
    tickets = lockclock_region("tickets", sizeof *tickets);
    pthread_create(&thread, NULL, draw, NULL);
    for (int round = 0; round < 100; round++) {
        if (strcmp(arguments[1], "control")) dlclose(dlopen("./plugin.so", RTLD_NOW));
        lockclock_barrier();
    }
    is_done = 1;
    pthread_join(thread, NULL);
    puts("RIGHT all rounds");
}

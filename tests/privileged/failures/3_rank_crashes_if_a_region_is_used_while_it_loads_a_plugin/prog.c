#include <dlfcn.h>
#include <fcntl.h>
#include <lockclock.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

enum { BYTES = 300000 };

static char *mine;
static atomic_int is_done;

static void tick(int signal) { ++*mine; }

static void *save(void *_) {
    for (int file = open("saved", O_WRONLY | O_CREAT, 0600); !is_done;) pwrite(file, mine, BYTES, 0);
    return NULL;
}

int main(int count, char **arguments) {
    int has_thread = !strcmp(arguments[2], "thread");
    pthread_t thread;
    mine = (char *)lockclock_region("all", BYTES * lockclock_ranks()) + BYTES * lockclock_rank();
    signal(SIGALRM, tick);
    if (has_thread) pthread_create(&thread, NULL, save, NULL);
    else setitimer(ITIMER_REAL, &(struct itimerval){{0, 3000}, {0, 3000}}, NULL);
    for (int round = 0; round < 1000; round++) {
        if (strcmp(arguments[1], "control")) dlclose(dlopen("./plugin.so", RTLD_NOW));
        lockclock_barrier();
    }
    is_done = 1;
    if (has_thread) pthread_join(thread, NULL);
    puts("RIGHT all rounds");
}

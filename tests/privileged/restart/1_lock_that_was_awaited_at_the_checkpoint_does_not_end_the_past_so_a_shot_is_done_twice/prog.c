// Adds a shot to a stack, unless that has been done. `main` has the shot's file lock while its thread does all that.
#include "gate.h"
#include <sys/file.h>

static pthread_barrier_t team;

static void *work(void *who) {
    pthread_barrier_wait(&team);
    if (access("shot7.done", F_OK)) {
        if (!strcmp(who, "job")) gate("job"); // The computation.
        FILE *stack = fopen("stack", "a");
        fprintf(stack, "shot 7, by %s\n", (char *)who);
        fclose(stack);
        fclose(fopen("shot7.done", "w"));
    }
    pthread_barrier_wait(&team);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t thread;
    pthread_barrier_init(&team, NULL, 2);
    pthread_create(&thread, NULL, work, argv[1]);
    int lock = open("shots.lock", O_RDONLY);
    if (flock(lock, LOCK_EX)) return 3;
    pthread_barrier_wait(&team);
    pthread_barrier_wait(&team);
    close(lock);
    pthread_join(thread, NULL);
}

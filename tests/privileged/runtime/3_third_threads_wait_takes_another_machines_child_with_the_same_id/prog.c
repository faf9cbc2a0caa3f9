/* Two threads each start a child, and main says how each has ended. */
#include <pthread.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>

extern char **environ;

static void *start(void *command) {
    pid_t child;
    if (posix_spawnp(&child, "sh", NULL, NULL, (char *[]){"sh", "-c", command, NULL}, environ)) exit(3);
    return (void *)(long)child;
}

int main(void) {
    pthread_t threads[2];
    long children[2];
    int statuses[2];
    for (int i = 0; i < 2; i++) {
        pthread_create(&threads[i], NULL, start, i ? "exit 2" : "exit 1");
        pthread_join(threads[i], (void **)&children[i]);
    }
    for (int i = 0; i < 2; i++)
        if (waitpid(children[i], &statuses[i], 0) != children[i]) exit(4);
    printf("statuses %d %d, ids %ld %ld\n", WEXITSTATUS(statuses[0]), WEXITSTATUS(statuses[1]), children[0], children[1]);
}

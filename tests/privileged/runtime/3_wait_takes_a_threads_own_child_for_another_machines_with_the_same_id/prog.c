/* A thread and main each start a child, and main says how each has ended. */
#include <pthread.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>

extern char **environ;

enum { FIRST_ID = 5000, LATER = 220, STRIDE = 100 };

static pid_t spawn_after(int id, char *command) {
    FILE *last = fopen("/proc/sys/kernel/ns_last_pid", "w");
    pid_t child;
    if (!last || fprintf(last, "%d", id) < 0 || fclose(last)) exit(5);
    if (posix_spawnp(&child, "sh", NULL, NULL, (char *[]){"sh", "-c", command, NULL}, environ)) exit(3);
    return child;
}

static int later;

static void *start(void *command) {
    pid_t child = spawn_after(FIRST_ID, command);
    for (; later > 0; later--) waitpid(spawn_after(FIRST_ID + later * STRIDE, "true"), NULL, 0);
    return (void *)(long)child;
}

int main(int argc, char **argv) {
    later = argc > 1 ? LATER : 0;
    pthread_t thread;
    long children[2];
    int statuses[2];
    pthread_create(&thread, NULL, start, "exit 1");
    pthread_join(thread, (void **)&children[0]);
    children[1] = (long)start("exit 2");
    for (int i = 0; i < 2; i++)
        if (waitpid(children[i], &statuses[i], 0) != children[i]) exit(4);
    printf("statuses %d %d, ids %ld %ld\n", WEXITSTATUS(statuses[0]), WEXITSTATUS(statuses[1]), children[0], children[1]);
}

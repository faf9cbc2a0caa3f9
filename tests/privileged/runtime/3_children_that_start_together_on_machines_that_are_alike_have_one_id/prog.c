/* Threads start children at once, and main waits for each by its id. */
#include <pthread.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { THREADS = 6, EACH = 20 };

extern char **environ;
static pid_t children[THREADS * EACH];
static pthread_barrier_t together;

static void *start(void *thread) {
    pthread_barrier_wait(&together);
    for (long i = (long)thread * EACH; i < ((long)thread + 1) * EACH; i++) {
        char command[16], *arguments[] = {"sh", "-c", command, NULL};
        sprintf(command, "exit %ld", i);
        pid_t child;
        if (i % 2) {
            if (posix_spawn(&child, "/bin/sh", NULL, NULL, arguments, environ)) exit(3);
        } else if (!(child = fork())) {
            _exit(execv("/bin/sh", arguments));
        }
        children[i] = child;
    }
    return NULL;
}

int main(void) {
    pthread_t threads[THREADS];
    pthread_barrier_init(&together, NULL, THREADS);
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, start, (void *)i);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    int wrong = 0;
    for (int i = 0, status; i < THREADS * EACH; i++)
        wrong += waitpid(children[i], &status, 0) != children[i] || WEXITSTATUS(status) != i;
    printf("%d wrong statuses\n", wrong);
}

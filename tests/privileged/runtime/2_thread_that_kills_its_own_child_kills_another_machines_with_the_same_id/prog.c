/* Two threads each start a child. The first then ends its own by SIGTERM, and each says how its child has ended. */
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>

extern char **environ;
static pthread_barrier_t barrier;
static pid_t children[2];
static int statuses[2];

static void *work(void *argument) {
    long me = (long)argument;
    for (int turn = 0; turn < 2; turn++) {
        if (turn == me && posix_spawnp(&children[me], "sleep", NULL, NULL, (char *[]){"sleep", "5", NULL}, environ)) exit(3);
        pthread_barrier_wait(&barrier);
    }
    if (me == 0 && kill(children[me], SIGTERM)) exit(4);
    if (waitpid(children[me], &statuses[me], 0) != children[me]) exit(5);
    return NULL;
}

int main(void) {
    pthread_t threads[2];
    pthread_barrier_init(&barrier, NULL, 2);
    for (long i = 0; i < 2; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (long i = 0; i < 2; i++) pthread_join(threads[i], NULL);
    printf("statuses %d %d, ids %d %d\n", statuses[0], statuses[1], children[0], children[1]);
}

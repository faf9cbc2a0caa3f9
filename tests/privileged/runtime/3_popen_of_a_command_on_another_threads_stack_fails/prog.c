/* One thread makes a command in a local array, and its sibling runs that.
 *
 * prog trigger | control */
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>

static pthread_barrier_t barrier;
static char *command, *mode;

static void *ask(void *unused) {
    char room[1064], *text = strcpy(room + 1000, "exit 7");
    command = strcmp(mode, "control") ? text : strdup(text);
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    return NULL;
}

static void *serve(void *unused) {
    pthread_barrier_wait(&barrier);
    FILE *child = popen(command, "r");
    if (!child) printf("WRONG popen: %m\n");
    else puts(WEXITSTATUS(pclose(child)) == 7 ? "RIGHT status 7" : "WRONG status");
    pthread_barrier_wait(&barrier);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t threads[2];
    mode = argv[1];
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_create(threads, NULL, ask, NULL), pthread_create(threads + 1, NULL, serve, NULL);
    pthread_join(threads[0], NULL), pthread_join(threads[1], NULL);
}

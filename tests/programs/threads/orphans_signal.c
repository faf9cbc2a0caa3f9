// A thread starts a script and ends. The script then signals its parent, which `main` waits for.
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

extern char **environ;
static volatile sig_atomic_t taken;

static void take(int signal) { taken = signal; }

static void *start(void *child) {
    char *words[] = {"sh", "-c", "until rm joined 2>/dev/null; do sleep 0.05; done; kill $PPID", NULL};
    posix_spawn(child, "/bin/sh", NULL, NULL, words, environ);
    return NULL;
}

int main(void) {
    pthread_t thread;
    pid_t child;
    signal(SIGTERM, take);
    pthread_create(&thread, NULL, start, &child), pthread_join(thread, NULL);
    fclose(fopen("joined", "w"));
    waitpid(child, NULL, 0);
    while (!taken) usleep(10000);
    printf("signal %d\n", taken);
    return 0;
}

/* Keeps waking a helper thread by a signal, and waits for each to be handled. With an argument, it raises them itself. */
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static sem_t handled;

static void on_signal(int number) { sem_post(&handled); }

static void *help(void *unused) {
    for (;;) pause();
}

int main(int argc, char **argv) {
    pthread_t helper;
    sem_init(&handled, 0, 0);
    signal(SIGUSR1, on_signal);
    pthread_create(&helper, NULL, help, NULL);
    fputs("started\n", stderr);
    while (access("enough", F_OK)) {
        int error = argc > 1 ? raise(SIGUSR1) : pthread_kill(helper, SIGUSR1);
        if (error) return printf("failed: %s\n", strerror(error)), 0;
        while (sem_wait(&handled)) {}
    }
    puts("done");
    return 0;
}

/* A thread, or with an argument `main`, runs a script that sends SIGTERM to the program's id. The program has a handler. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t taken;

static void take(int signal) { taken = signal; }

static void *run_script(void *unused) {
    char command[60];
    sprintf(command, "kill %d; sleep 0.3", getpid());
    return system(command) ? NULL : unused;
}

int main(int count, char **arguments) {
    pthread_t thread;
    signal(SIGTERM, take);
    if (count > 1) run_script(NULL);
    else pthread_create(&thread, NULL, run_script, NULL), pthread_join(thread, NULL);
    for (int turn = 0; turn < 100 && !taken; turn++) usleep(50000);
    printf("signal %d\n", taken);
    return 0;
}

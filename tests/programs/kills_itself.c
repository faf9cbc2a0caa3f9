/* A thread prints a line, and sends the program SIGKILL: by `kill` if there is an argument, and otherwise by `raise`. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void *end(void *argument) {
    puts("last words"), fflush(stdout);
    argument ? kill(getpid(), SIGKILL) : raise(SIGKILL);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t thread;
    pthread_create(&thread, NULL, end, arguments[1]);
    pthread_join(thread, NULL);
}

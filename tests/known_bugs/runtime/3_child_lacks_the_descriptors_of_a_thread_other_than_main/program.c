/* A thread opens a file, and main has a command use it by its number. In the control main opens it. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char command[100];

static void *prepare(void *unused) {
    int file = open("data", O_RDWR | O_CREAT, 0644);
    if (write(file, "b\na\n", 4) != 4) exit(1);
    sprintf(command, "cat /dev/fd/%d | sort >sorted", file);
    return unused;
}

int main(int count, char **arguments) {
    pthread_t thread;
    if (count > 2) prepare(NULL);
    else pthread_create(&thread, NULL, prepare, NULL), pthread_join(thread, NULL);
    printf("command ended with %d;\n", system(command));
}

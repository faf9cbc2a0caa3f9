// Threads write to main's stream and descriptor without a rest, until there is a file called "stop".
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static FILE *log_file;

static void *write_for_ever(void *by_descriptor) {
    while (by_descriptor ? pwrite(fileno(log_file), "x", 1, 0) == 1 : fputc('x', log_file) != EOF) {}
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t threads[4];
    log_file = fopen("log", "w");
    for (int i = 0; i < 4; i++) pthread_create(&threads[i], NULL, write_for_ever, i % 2 ? log_file : NULL);
    fputs("ready\n", stderr);
    while (access("stop", F_OK)) usleep(10000);
}

/* Appends a row to a table, with a heading if ftell says that the file is empty. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void append(int row) {
    FILE *file = fopen("log.csv", "a");
    if (ftell(file) == 0) fputs("n\n", file);
    fprintf(file, "%d\n", row);
    fclose(file);
}

static void *work(void *unused) {
#ifndef KEEP
    close(0);
#endif
    append(2);
    return 0;
}

int main(void) {
    pthread_t thread;
    append(1);
    pthread_create(&thread, 0, work, 0), pthread_join(thread, 0);
}

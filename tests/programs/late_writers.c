/* Each rank has a second thread that makes one common file longer, until there is a file `enough`. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void *write_records(void *unused) {
    int file = open("traces", O_WRONLY | O_CREAT, 0666);
    for (long record = 0; access("enough", F_OK); record++) {
        if (pwrite(file, &record, sizeof record, lseek(file, 0, SEEK_END)) < 0) _exit(1);
        if (record == 50) fputs("writing\n", stderr);
        usleep(100);
    }
    return unused;
}

int main(void) {
    pthread_t writer;
    pthread_create(&writer, NULL, write_records, NULL);
    return pthread_join(writer, NULL);
}

/* Each rank has a thread that writes its records to their places in one common file. In the control its first thread does. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

int lockclock_rank(void), lockclock_ranks(void);
static long rank, ranks;

static void *write_records(void *unused) {
    int file = open("traces", O_WRONLY | O_CREAT, 0666);
    for (long record = rank; access("enough", F_OK); record += ranks) {
        if (pwrite(file, &record, sizeof record, record * sizeof record) < 0) _exit(1);
        if (record == 300) fprintf(stderr, "writing\n");
        usleep(100);
    }
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t writer;
    rank = lockclock_rank(), ranks = lockclock_ranks();
    if (argc > 1) return write_records(NULL) != NULL;
    pthread_create(&writer, NULL, write_records, NULL);
    return pthread_join(writer, NULL);
}

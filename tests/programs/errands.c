/* Threads write numbered records through other threads' files, while machines are killed. Thread i is on machine i.
 * Thread 1 opens a descriptor, and thread 2 holds the lock of main's FILE. Every record that was acknowledged must be
 * there once, and in order. */
#include "threads/common.h"
#include <fcntl.h>

enum { WRITERS = 2 };
static int descriptor;
static FILE *stream;

static void *open_and_end(void *unused) {
    CHECK((descriptor = open("records", O_WRONLY | O_CREAT, 0600)) >= 0);
    return unused;
}

static void *lock_for_ever(void *unused) {
    flockfile(stream);
    CHECK(fflush(stream) == 0 && write(1, "locked\n", 7) == 7);
    return pause(), unused;
}

/* The first writer never waits for the stream, so it has a record on its way whenever a machine dies. */
static void *write_until_refused(void *number) {
    long record[2] = {(long)number, 0};
    for (; write(descriptor, record, sizeof record) == sizeof record; record[1]++) {
        if (record[0]) CHECK(fwrite(record, sizeof record, 1, stream) == 1 && fflush(stream) == 0);
        if (record[1] == 200) printf("writer %ld is busy\n", record[0]), fflush(stdout);
    }
    CHECK(errno == EBADF);
    return (void *)record[1];
}

static void count(FILE *file, long *counts) {
    for (long record[2]; fread(record, sizeof record, 1, file) == 1;) CHECK(record[1] == counts[record[0]]++);
}

int main(void) {
    pthread_t writers[WRITERS];
    long acknowledged[WRITERS], written[WRITERS] = {0}, streamed[WRITERS] = {0};
    handle_deaths();
    stream = tmpfile();
    finish(start(open_and_end, NULL));
    start(lock_for_ever, NULL);
    while (ftrylockfile(stream) == 0) funlockfile(stream), usleep(1000);
    for (long i = 0; i < WRITERS; i++) writers[i] = start(write_until_refused, (void *)i);
    for (long i = 0; i < WRITERS; i++) acknowledged[i] = (long)finish(writers[i]);
    rewind(stream), count(stream, streamed), count(fopen("records", "r"), written);
    for (int i = 0; i < WRITERS; i++) CHECK(written[i] == acknowledged[i] || written[i] == acknowledged[i] + 1);
    CHECK(streamed[1] == acknowledged[1]);
    puts("every record is there once");
}

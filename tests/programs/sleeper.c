// Rank 0 sleeps while the others rewrite one record many times, and then takes its lock once.
// The test follows and steers it through files, which cost the job no message.
#include <assert.h>
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

typedef struct {
    pthread_mutex_t lock;
    long count;
    unsigned char bytes[312];
} Record;

static long rewrite(Record *record, int by) {
    pthread_mutex_lock(&record->lock);
    for (int i = 0; i < (int)sizeof record->bytes; i++) {
        assert(record->bytes[i] == (unsigned char)(record->count * (2 * i + 1)));
        record->bytes[i] += by * (2 * i + 1);
    }
    long count = record->count += by;
    pthread_mutex_unlock(&record->lock);
    return count;
}

static void say(const char *what, long count) {
    printf("%s %ld\n", what, count);
    fflush(stdout);
}

static void await(const char *file) {
    while (access(file, F_OK)) usleep(10000);
}

int main(int argc, char **argv) {
    assert(argc == 2);
    long sections = atol(argv[1]);
    Record *record = lockclock_region("record", sizeof *record);
    rewrite(record, 0);
    lockclock_barrier();
    if (lockclock_rank() == 0) {
        await("wake");
        say("caught up with", rewrite(record, 0));
    } else {
        for (long i = 0; i < sections; i++)
            if (rewrite(record, 1) == sections * (lockclock_ranks() - 1)) say("all done after", i + 1);
    }
    await("end");
}

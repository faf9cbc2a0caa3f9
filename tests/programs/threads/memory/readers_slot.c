// A reader fills its own slot. A writer then closes the table. A reader that finds it closed reads the slot.
#include "staging.h"

static pthread_rwlock_t table = PTHREAD_RWLOCK_INITIALIZER;
static long *slot, closed;

static void *fill(void *unused) {
    pthread_rwlock_rdlock(&table);
    *slot = 42;
    cue("inside");
    pthread_rwlock_unlock(&table);
    await("done");
    return unused;
}

static void *close_table(void *unused) {
    await("left");
    pthread_rwlock_wrlock(&table);
    closed = *slot == 42;
    pthread_rwlock_unlock(&table);
    cue("closed");
    await("read");
    return unused;
}

int main(void) {
    slot = apart(sizeof *slot);
    *slot = 7;
    // `main` is inside first, so the other reader has a seat of its own.
    pthread_rwlock_rdlock(&table);
    pthread_t filler = spawn(fill), closer = spawn(close_table);
    await("inside");
    pthread_rwlock_unlock(&table);
    cue("left");
    await("closed");
    pthread_rwlock_rdlock(&table);
    printf("%ld %ld\n", closed, *slot);
    pthread_rwlock_unlock(&table);
    cue("done"), cue("read");
    pthread_join(filler, NULL), pthread_join(closer, NULL);
}

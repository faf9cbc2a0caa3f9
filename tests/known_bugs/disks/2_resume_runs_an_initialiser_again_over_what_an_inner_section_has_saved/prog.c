/* A table sets itself up at its first use. Rank 1 adds a record while it holds another mutex, and is killed before it unlocks that.
 * In the control the table is set up before that lock. With a second argument, rank 0 adds a record of its own. */
#include "common.h"

static struct { pthread_mutex_t outer, mutex; pthread_once_t once; long *end, records[4]; } *table;

static void set_up(void) { table->end = table->records; }

/* Gives the first record. */
static long add(long record) {
    pthread_once(&table->once, set_up);
    LOCK(&table->mutex);
    *table->end++ = record;
    long first = table->records[0];
    UNLOCK(&table->mutex);
    return first;
}

int main(int argc, char **argv) {
    table = lockclock_region("table", sizeof *table);
    if (lockclock_rank() != (argc > 2 ? 0 : 1)) return 0;
    if (argc > 2) {
        long first = add(222);
        return ANSWER(first == 111, "the saved record 111 is now %ld", first);
    }
    if (IS_CONTROL) pthread_once(&table->once, set_up);
    LOCK(&table->outer);
    add(111);
    cue("saved"), die();
}

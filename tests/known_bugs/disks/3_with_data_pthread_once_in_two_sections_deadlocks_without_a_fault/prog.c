/* Both ranks need a table that is made once. Rank 1 holds the first mutex then, and goes on to the second, which rank 0 holds. */
#include "common.h"

static struct { pthread_mutex_t first, second; pthread_once_t once; long table; } *shared;

static void fill(void) { shared->table = 7; }

int main(int argc, char **argv) {
    shared = lockclock_region("shared", sizeof *shared);
    if (IS_CONTROL) pthread_once(&shared->once, fill);
    if (lockclock_rank() == 1) {
        await("second"), LOCK(&shared->first), pthread_once(&shared->once, fill);
        cue("filled"), LOCK(&shared->second), UNLOCK(&shared->first);
    } else {
        LOCK(&shared->second), cue("second"), await("filled"), pthread_once(&shared->once, fill);
    }
    ANSWER(shared->table == 7, "the table has %ld", shared->table);
    UNLOCK(&shared->second);
}

/* Rank 1 draws a number within a section, and saves a record at that place under an inner mutex. Rank 2 reads the record, and rank 1 is killed before its outer unlock.
 * In the control it draws the number before both locks. With a second argument, rank 0 adds a record of its own and looks at the first. */
#include "common.h"

static struct { pthread_mutex_t outer, table; long next, records[4]; } *work;

static long draw(void) { return __atomic_fetch_add(&work->next, 1, __ATOMIC_SEQ_CST); }
static void save(long number, long record) { LOCK(&work->table), work->records[number] = record, UNLOCK(&work->table); }
static long first(void) { LOCK(&work->table); long record = work->records[0]; UNLOCK(&work->table); return record; }

int main(int argc, char **argv) {
    work = lockclock_region("work", sizeof *work);
    int rank = lockclock_rank();
    if ((rank == 0) != (argc > 2)) return 0;
    if (rank == 0) {
        long number = draw();
        save(number, 222);
        ANSWER(first() == 111, "the resumed job drew number %ld, and the saved record 111 is now %ld", number, first());
    } else if (rank == 1) {
        long number = IS_CONTROL ? draw() : -1;
        LOCK(&work->outer);
        save(IS_CONTROL ? number : draw(), 111);
        cue("unlocked"), await("saved"), die();
    } else {
        await("unlocked");
        NEED(first() == 111);
        cue("saved");
    }
}

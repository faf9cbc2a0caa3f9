/* Rank 1 draws a slot within a section that never ends, and names it in a file. Rank 0 saves a record there.
 * The job that resumes draws a slot for another record.
 *
 * prog trigger | control | resumed */
#include "common.h"
#include <stdatomic.h>

int main(int argc, char **argv) {
    struct {
        pthread_mutex_t dealer, table;
        atomic_int drawn;
        long records[2];
    } *all = lockclock_region("all", sizeof *all);
    int slot;
    if (!strcmp(argv[1], "resumed")) {
        if (lockclock_rank()) return 0;
        slot = all->drawn++;
        LOCK(&all->table);
        all->records[slot] = 222;
        ANSWER(all->records[0] == 111, "111 was saved in slot 0, which has %ld", all->records[0]);
        UNLOCK(&all->table);
        return 0;
    } else if (lockclock_rank() == 1) {
        if (!IS_CONTROL) LOCK(&all->dealer);
        slot = all->drawn++;
        NEED(write(creat("slot", 0600), &slot, sizeof slot) == sizeof slot);
        cue("drawn");
    } else {
        await("drawn");
        NEED(read(open("slot", O_RDONLY), &slot, sizeof slot) == sizeof slot);
        LOCK(&all->table);
        all->records[slot] = 111;
        UNLOCK(&all->table);
        cue("saved");
    }
    for (;;) pause();
}

/* Rank 1 draws a slot within a section that never ends, and names it in a file. Rank 0 saves a record there.
 * The job that resumes finds that record, and draws a slot.
 *
 * prog trigger | control | resumed SLOT */
#include "common.h"
#include <stdatomic.h>

int main(int argc, char **argv) {
    struct {
        pthread_mutex_t dealer, table;
        COUNTER drawn;
        long records[2];
    } *all = lockclock_region("all", sizeof *all);
    int slot;
    if (!strcmp(argv[1], "resumed")) {
        if (lockclock_rank()) return 0;
        slot = all->drawn++;
        LOCK(&all->table);
        ANSWER(all->records[0] == 111 && slot == atoi(argv[2]), "slot 0 has %ld, and slot %d was drawn", all->records[0], slot);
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

/* Rank 1 appends a pick to a list whose length is atomic, and is killed within that section. With a second argument, rank 0 only looks. */
#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_mutex_t lock; long picks[8], length; } *list = lockclock_region("list", sizeof *list);
    if (lockclock_rank() != (argc == 2)) return 0;
    LOCK(&list->lock);
    if (argc == 2) {
        list->picks[list->length] = 1234;
        if (IS_CONTROL) list->length++;
        else __atomic_fetch_add(&list->length, 1, __ATOMIC_SEQ_CST);
        die();
    }
    ANSWER(list->picks[0] == 1234 * list->length, "the next holder finds a length of %ld, and %ld as the first pick", list->length, list->picks[0]);
    UNLOCK(&list->lock);
}

#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_mutex_t outer, inner; int word[6]; } *r = lockclock_region("r", sizeof *r);
    int *from = &r->word[0], *to = &r->word[2], *logged = &r->word[IS_CONTROL ? 4 : 1];
    if (lockclock_rank() == 0) *from = *to = 100;
    lockclock_barrier();
    if (lockclock_rank() == 1) {
        LOCK(&r->outer);
        *from -= 5, *to += 5;    /* Under the outer lock alone. */
        LOCK(&r->inner); for (int i = 0; i < 5000; i++) ++*(volatile int *)&r->word[5]; ++*(volatile int *)logged; UNLOCK(&r->inner);
        die();
    }
    while (lockclock_alive(1)) usleep(10000);
    LOCK(&r->outer);
    ANSWER(*from + *to == 200, "the holder died before its unlock, and the next sees accounts of %d and %d, which must add up to 200", *from, *to);
    UNLOCK(&r->outer);
}

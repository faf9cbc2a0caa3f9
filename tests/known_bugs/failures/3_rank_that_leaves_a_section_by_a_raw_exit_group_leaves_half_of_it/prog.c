/* Rank 0 ends with status 0 in a section, which an atomic has saved so far. In the control it calls `exit`. */
#include "common.h"
#include <sys/syscall.h>
static struct { pthread_mutex_t mutex; volatile long debit, credit; long count; } *s;
int main(int argc, char **argv) {
    s = lockclock_region("s", sizeof *s);
    lockclock_barrier();
    if (lockclock_rank() == 0) {
        pthread_mutex_lock(&s->mutex);
        s->debit = 1, __atomic_add_fetch(&s->count, 1, __ATOMIC_SEQ_CST), s->credit = 1;
        if (IS_CONTROL) exit(0);
        syscall(SYS_exit_group, 0);
    }
    lockclock_barrier();
    int error = pthread_mutex_trylock(&s->mutex);
    ANSWER(error || s->debit == s->credit, "the try gave %d, with debit %ld and credit %ld", error, s->debit, s->credit);
}

/* Rank 0 fills an array and sets a flag. Rank 1 reads the array once it has seen the flag. */
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>
int lockclock_rank(void), lockclock_barrier(void);
void *lockclock_region(const char *, size_t);
enum { WORDS = 4096 };

int main(void) {
    struct { atomic_int flag; char gap[8192]; volatile long data[WORDS]; } *s = lockclock_region("s", sizeof *s);
    int stale = 0;
    for (int pass = 0; pass < 2; pass++) {
        lockclock_barrier();
        for (int k = 0; k < WORDS && lockclock_rank() == 1; k++) stale += s->data[k];
    }
    if (lockclock_rank() == 0) {
        sleep(1);
        for (int k = 0; k < WORDS; k++) s->data[k] = 1;
        atomic_store_explicit(&s->flag, 1, ORDER);
    } else {
        for (int tenth = 0; tenth < 30; tenth++) usleep(100000);
        if (atomic_load(&s->flag))
            for (int k = 0; k < WORDS; k++) stale += s->data[k] != 1;
        printf("%d stale\n", stale);
    }
    lockclock_barrier();
}

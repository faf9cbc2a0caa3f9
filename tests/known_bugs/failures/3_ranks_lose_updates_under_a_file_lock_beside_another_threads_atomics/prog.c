/* Ranks count in a region under `flock`. A second thread of each makes atomics on another page, and takes no lock. In the control it only sleeps. */
#include "common.h"
#include <sys/file.h>
enum { TURNS = 100 };
static struct { volatile long count; char apart[8192]; long ticks; } *s;
static volatile int is_over;
static void *tick(void *unused) {
    for (; !is_over; usleep(3000))
        if (!control) __atomic_fetch_add(&s->ticks, 1, __ATOMIC_RELAXED);
    return unused;
}
int main(int argc, char **argv) {
    control = IS_CONTROL;
    s = lockclock_region("s", sizeof *s);
    lockclock_barrier();
    pthread_t ticker = spawn(tick, 0);
    int file = open("lock", O_RDWR | O_CREAT, 0600);
    for (int i = 0; i < TURNS; i++, usleep(300)) {
        NEED(!flock(file, LOCK_EX));
        s->count++;
        NEED(!flock(file, LOCK_UN));
    }
    is_over = 1, join(ticker);
    lockclock_barrier();
    if (lockclock_rank() == 0) ANSWER(s->count == TURNS * lockclock_ranks(), "the count is %ld", s->count);
}

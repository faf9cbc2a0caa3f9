/* A thread of each rank counts in a region under a file's lock, while `main` holds a mutex of its own there. In the control it holds none. */
#include "common.h"
enum { TURNS = 100 };
static struct { volatile long count; pthread_mutex_t own[3]; } *s;
static void *count(void *unused) {
    int file = open("lock", O_RDWR | O_CREAT, 0600);
    for (int i = 0; i < TURNS; i++, usleep(300)) {
        NEED(!lockf(file, F_LOCK, 0));
        s->count++;
        NEED(!lockf(file, F_ULOCK, 0));
    }
    return unused;
}
int main(int argc, char **argv) {
    s = lockclock_region("s", sizeof *s);
    lockclock_barrier();
    if (!IS_CONTROL) pthread_mutex_lock(&s->own[lockclock_rank()]);
    join(spawn(count, 0));
    if (!IS_CONTROL) pthread_mutex_unlock(&s->own[lockclock_rank()]);
    lockclock_barrier();
    if (lockclock_rank() == 0) ANSWER(s->count == TURNS * lockclock_ranks(), "the count is %ld", s->count);
}

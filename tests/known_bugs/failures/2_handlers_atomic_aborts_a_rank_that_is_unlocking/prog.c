/* Each rank counts under a mutex, while a timer's handler adds to an atomic count in the region. In the control that count is private. */
#include "common.h"

static struct { pthread_mutex_t mutex; long sum, ticks; } *work;
static long own_ticks, *ticks;

static void tick(int number) {
    __atomic_fetch_add(ticks, 1, __ATOMIC_SEQ_CST);
    ualarm(5000, 0);
}

int main(int argc, char **argv) {
    work = lockclock_region("work", sizeof *work);
    ticks = IS_CONTROL ? &own_ticks : &work->ticks;
    signal(SIGALRM, tick), tick(0);
    for (double end = now() + (IS_CONTROL ? 5 : 30); now() < end;) LOCK(&work->mutex), work->sum++, UNLOCK(&work->mutex);
    signal(SIGALRM, SIG_IGN);
    ANSWER(1, "the rank has finished");
}

/* A rank has a thread that watches for news in a region. At its end it cancels that thread, and joins it. */
#include "common.h"

static struct { pthread_mutex_t lock; pthread_cond_t changed; long news; } *board;

static void unlock(void *unused) { UNLOCK(&board->lock); }

static void *watch(void *unused) {
    LOCK(&board->lock);
    pthread_cleanup_push(unlock, 0);
    cue("watching");
    while (!board->news)
        if (control) usleep(100000);
        else pthread_cond_timedwait(&board->changed, &board->lock, &(struct timespec){time(0) + 1});
    pthread_cleanup_pop(1);
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    board = lockclock_region("board", sizeof *board);
    if (lockclock_rank()) return 0;
    pthread_t monitor = spawn(watch, 0);
    await("watching");
    NEED(!pthread_cancel(monitor));
    ANSWER(join(monitor) == (long)PTHREAD_CANCELED, "the thread has ended");
}

/* A queue whose ends each have a mutex. Rank 1 adds a shot, and the job is ended before its unlock. Rank 0 has taken the shot by then,
 * and has unlocked. In the control rank 1 has unlocked too. */
#include "common.h"

int main(int argc, char **argv) {
    struct { pthread_mutex_t adding, taking; _Atomic long added, taken; } *queue = lockclock_region("queue", sizeof *queue);
    if (!strcmp(argv[1], "resumed")) {
        long added = queue->added, taken = queue->taken;
        return ANSWER(added == 1 && taken == 1, "of %ld shots that were added, %ld has been taken", added, taken), 0;
    }
    if (lockclock_rank() == 1) {
        LOCK(&queue->adding);
        queue->added++;
        if (IS_CONTROL) UNLOCK(&queue->adding);
        cue("added");
    } else {
        LOCK(&queue->taking);
        while (queue->taken == queue->added) usleep(1000);
        queue->taken++;
        UNLOCK(&queue->taking);
        cue("taken");
    }
    for (;;) pause();
}

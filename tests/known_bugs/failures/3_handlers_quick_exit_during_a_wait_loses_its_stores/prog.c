/* Rank 1 counts tasks, and then waits for more. Its handler stores a last word, and ends the rank with 0. */
#include "common.h"

static struct { pthread_mutex_t lock; pthread_cond_t more; int tasks, last_word; } *shared;

static void end(int signal) {
    shared->last_word = 42;
    control ? _exit(0) : quick_exit(0);
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    shared = lockclock_region("shared", sizeof *shared);
    if (lockclock_rank() == 1) {
        LOCK(&shared->lock);
        shared->tasks++;
        signal(SIGALRM, end);
        alarm(2);
        for (;;) pthread_cond_wait(&shared->more, &shared->lock);
    }
    NEED(!lockclock_barrier());
    ANSWER(shared->last_word == 42, "rank 1's last word is %d", shared->last_word);
}

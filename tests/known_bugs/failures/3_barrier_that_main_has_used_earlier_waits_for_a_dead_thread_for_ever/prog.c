/* `main` does the first shot with two threads, and leaves the second to three. One of those is killed before it arrives. */
#include "common.h"

static pthread_barrier_t halfway;

static void *work(void *is_killed) {
    if (is_killed) die();
    return (void *)(long)pthread_barrier_wait(&halfway);
}

int main(int argc, char **argv) {
    lockclock_handles_deaths();
    pthread_barrier_init(&halfway, 0, 3);
    pthread_t team[3] = {spawn(work, 0), spawn(work, 0)};
    IS_CONTROL ? (void)join(spawn(work, 0)) : (void)work(NULL);
    join(team[0]), join(team[1]);
    for (int i = 0; i < 3; i++) team[i] = spawn(work, i == 0);
    for (int i = 0; i < 3; i++) {
        void *outcome = 0;
        if (pthread_timedjoin_np(team[i], &outcome, &(struct timespec){time(0) + 25}) == ETIMEDOUT) {
            ANSWER(0, "a survivor is still at the barrier 25 s after the death was known");
            exit(0);
        }
        NEED(i == 0 || (long)outcome == EOWNERDEAD);
    }
    ANSWER(1, "the survivors got EOWNERDEAD");
}

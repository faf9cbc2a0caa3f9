/* `main` starts a thread for each shot, and tries again later if it is refused one. */
#include "common.h"

static void *shot(void *number) { return number; }

int main(int argc, char **argv) {
    long sum = join(spawn(shot, 1)), refusals = 0;
    cue("running");
    await(IS_CONTROL ? "free" : "short");
    for (long number = 2; number <= 4; number++) {
        pthread_t thread;
        for (; pthread_create(&thread, 0, shot, (void *)number) == EAGAIN; refusals++) usleep(100000);
        sum += join(thread);
    }
    ANSWER(sum == 10, "a sum of %ld, after %ld refusals", sum, refusals);
}

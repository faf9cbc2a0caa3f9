/* Three threads run for a while, and then each writes its result to a file that `main` has opened. */
#include "common.h"

static int results;
static pthread_barrier_t started;

static void *work(void *number) {
    if (control) NEED(pwrite(results, "-", 1, (long)number) == 1);
    pthread_barrier_wait(&started);
    cue("running");
    await("short");
    return (void *)pwrite(results, "x", 1, (long)number);
}

int main(int argc, char **argv) {
    pthread_t threads[3];
    long written = 0;
    control = IS_CONTROL;
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    NEED((results = open("results", O_RDWR | O_CREAT | O_TRUNC, 0600)) >= 0);
    pthread_barrier_init(&started, 0, 3);
    for (int i = 0; i < 3; i++) threads[i] = spawn(work, i);
    for (int i = 0; i < 3; i++) written += join(threads[i]);
    ANSWER(written == 3, "%ld of 3 results", written);
}

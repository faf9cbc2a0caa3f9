/* Three threads count until they are told to end. With an argument it is another program, which takes all the threads that it can
   for at most so many seconds. */
#include "common.h"

MUTEX(lock);
static long sum;

static void *idle(void *unused) { for (;;) pause(); }

static void *count(void *is_last) {
    long own = 0;
    for (; !cued("end"); own++, usleep(2000)) {
        LOCK(&lock);
        sum++;
        UNLOCK(&lock);
        if (is_last && own == 100) cue("running");
    }
    return (void *)own;
}

int main(int argc, char **argv) {
    pthread_t threads[3];
    if (argc > 1) {
        for (double end = now() + atoi(argv[1]); now() < end && !cued("end");)
            if (pthread_create(threads, 0, idle, 0) == EAGAIN) cue("short"), usleep(200);
        return 0;
    }
    long counted = 0;
    for (int i = 0; i < 3; i++) threads[i] = spawn(count, i == 2);
    for (int i = 0; i < 3; i++) counted += join(threads[i]);
    ANSWER(counted == sum, "%ld of %ld sections", sum, counted);
}

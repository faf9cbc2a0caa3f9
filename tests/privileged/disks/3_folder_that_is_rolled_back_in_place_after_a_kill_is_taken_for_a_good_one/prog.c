#include "common.h"

static long add(long amount) {
    struct { pthread_mutex_t mutex; long value; } *counter = lockclock_region("counter", sizeof *counter);
    LOCK(&counter->mutex);
    long value = counter->value += amount;
    UNLOCK(&counter->mutex);
    return value;
}

int main(int argc, char **argv) {
    if (argc > 1) {
        add(1); cue("one"); await("go");
        add(1); cue("two"); await("never");
    }
    long value = add(0);
    ANSWER(value == 2, "a counter that was saved as 2 is %ld", value);
}

#include "common.h"

static double own;

static void *follow(void *mutex) {
    await("held"), cue("started"), await("go"), now(), cue("measured");
    LOCK(mutex);
    own = now();
    UNLOCK(mutex);
    return 0;
}

static void *relay(void *mutex) {
    LOCK(mutex);
    cue("held");
    while (!cued("told")) {}
    UNLOCK(mutex);
    return 0;
}

static void *nothing(void *unused) { return 0; }

int main(void) {
    pthread_mutex_t *mutex = apart(sizeof *mutex);
    join(spawn(nothing, 0));
    pthread_t follower = spawn(follow, (long)mutex), relayer = spawn(relay, (long)mutex);
    await("quick");
    usleep(300000);
    double mains = now();
    cue("told");
    compute(100);
    join(follower), join(relayer);
    ANSWER(own >= mains, "the clock went back by %.3f ms", (mains - own) * 1e3);
}

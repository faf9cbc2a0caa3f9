#include "common.h"

static double own;

static void *follow(void *unused) {
    cue("started"), await("go"), now(), cue("measured");
    while (!cued("told")) {}
    own = now();
    return 0;
}

static void *nothing(void *unused) { return 0; }

int main(void) {
    join(spawn(nothing, 0));
    pthread_t thread = spawn(follow, 0);
    await("quick");
    double mains = now();
    cue("told");
    compute(100);
    join(thread);
    ANSWER(own >= mains, "the clock went back by %.3f ms", (mains - own) * 1e3);
}

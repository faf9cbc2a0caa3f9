#include "common.h"

static double own;

static void *lead(void *unused) {
    int log = open("log", O_CREAT | O_WRONLY, 0600);
    cue("started"), await("go");
    for (int i = 0; i < 20000; i++) now(), pwrite(log, "x", 1, 0);
    cue("measured"), await("quick");
    double reading = now();
    cue("told");
    compute(100);
    own = reading;
    return 0;
}

static void *nothing(void *unused) { return 0; }

int main(void) {
    join(spawn(nothing, 0));
    pthread_t thread = spawn(lead, 0);
    while (!cued("told")) {}
    double mains = now();
    join(thread);
    ANSWER(mains >= own, "the clock went back by %.3f ms", (own - mains) * 1e3);
}

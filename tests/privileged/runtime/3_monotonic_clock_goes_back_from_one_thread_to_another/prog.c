#include "common.h"

static pthread_barrier_t both;
static double mains, worst;

static void *follow(void *unused) {
    cue("started"), await("go"), now(), cue("measured"), await("quick");
    for (int i = 0; i < 200; i++) {
        pthread_barrier_wait(&both);
        double own = now();
        if (mains - own > worst) worst = mains - own;
        pthread_barrier_wait(&both);
    }
    return 0;
}

static void *nothing(void *unused) { return 0; }

int main(void) {
    pthread_barrier_init(&both, 0, 2);
    join(spawn(nothing, 0));
    pthread_t thread = spawn(follow, 0);
    for (int i = 0; i < 200; i++) mains = now(), pthread_barrier_wait(&both), pthread_barrier_wait(&both);
    join(thread);
    ANSWER(worst == 0, "the clock went back by %.3f ms", worst * 1e3);
}

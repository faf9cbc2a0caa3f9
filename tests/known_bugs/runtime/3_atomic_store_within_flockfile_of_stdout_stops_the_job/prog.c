/* A thread notes its progress while it has stdout locked. In the control it does so afterwards. */
#include "common.h"

static int progress;

static void *print(void *unused) {
    flockfile(stdout);
    printf("first ");
    if (!control) __atomic_store_n(&progress, 1, __ATOMIC_RELAXED);
    puts("second");
    funlockfile(stdout);
    __atomic_store_n(&progress, 2, __ATOMIC_RELAXED);
    return unused;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    join(spawn(print, 0));
    ANSWER(progress == 2, "the progress is %d", progress);
}

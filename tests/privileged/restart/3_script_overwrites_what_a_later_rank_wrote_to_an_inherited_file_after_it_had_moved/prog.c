#include "common.h"

int lockclock_rank(void) __attribute__((weak));

int main(void) {
    if (lockclock_rank() != 1) return 0;
    dprintf(3, "shot 1\n");
    sleep(1);
    fprintf(stderr, "at shot\n");
    await("shot");
    dprintf(3, "shot 2\n");
}

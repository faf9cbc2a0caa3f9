/* A 60 GB calloc costs only what is touched, and can be had again once freed. So can a thread's scratch, for ever. */
#include "common.h"

static char *vast;

static void *touch(void *number) {
    CHECK(vast[(long)number * (10L << 30)] == 0);
    vast[(long)number * (10L << 30)] = (long)number + 1;
    return NULL;
}

/* Together these are more than all the addresses that there are for such blocks. */
static void use_scratch(void) {
    for (long turn = 0; turn < 600; turn++) {
        volatile char *scratch = calloc(32, 1L << 30);
        CHECK(scratch != NULL && scratch[turn % 4 << 30] == 0);
        scratch[turn % 4 << 30] = 1;
        free((char *)scratch);
    }
}

int main(void) {
    use_scratch();
    for (int round = 0; round < 2; round++) {
        CHECK((vast = calloc(60, 1L << 30)) != NULL);
        team(touch);
        for (long i = 0; i < TEAM; i++) printf("%d", vast[i * (10L << 30)]);
        puts(calloc(60, 1L << 30) ? " twice" : " once");
        free(vast);
    }
    return 0;
}

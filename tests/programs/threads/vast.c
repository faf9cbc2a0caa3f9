/* A 60 GB calloc costs only what is touched, and can be had again once freed. */
#include "common.h"

static char *vast;

static void *touch(void *number) {
    CHECK(vast[(long)number * (10L << 30)] == 0);
    vast[(long)number * (10L << 30)] = (long)number + 1;
    return NULL;
}

int main(void) {
    for (int round = 0; round < 2; round++) {
        CHECK((vast = calloc(60, 1L << 30)) != NULL);
        team(touch);
        for (long i = 0; i < TEAM; i++) printf("%d", vast[i * (10L << 30)]);
        puts(calloc(60, 1L << 30) ? " twice" : " once");
        free(vast);
    }
    return 0;
}

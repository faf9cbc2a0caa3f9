#include "common.h"

extern int finished;

static void *work(void *gather) { return (void *)(long)close((long)gather); }

int main(void) {
    join(spawn(work, 1000));
    join(spawn(work, 1001));
    ANSWER(finished == 2, "%d of 2 gathers are finished", finished);
}

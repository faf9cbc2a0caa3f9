/* It has no timer and no handler. */
#include "common.h"

int main(void) {
    puts("ready");
    fflush(stdout);
    await("go");
    ANSWER(1, "it has gone on");
}

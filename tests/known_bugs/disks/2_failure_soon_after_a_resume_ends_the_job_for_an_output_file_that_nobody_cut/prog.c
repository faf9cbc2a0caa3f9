/* Prints a line, and another when it is cued. */
#include "common.h"

int main(void) {
    puts("first shot");
    fflush(stdout);
    await("go");
    ANSWER(1, "both shots were made");
}

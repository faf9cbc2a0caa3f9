/* Prints one result, and waits at a gate. */
#include "gate.h"

int main(void) {
    puts("shot 1");
    fflush(stdout);
    gate("end");
    return 0;
}

/* Usage: lines COUNT. Prints numbered lines, and waits at a gate. */
#include "gate.h"

int main(int argc, char **argv) {
    for (int line = 0; line < atoi(argv[1]); line++) printf("trace %9d\n", line);
    fflush(stdout);
    gate("end");
    return 0;
}

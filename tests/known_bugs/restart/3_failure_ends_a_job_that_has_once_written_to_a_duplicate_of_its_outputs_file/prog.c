/* Says on descriptor 3 that it has begun, and then prints its steps. */
#include "common.h"

int main(int argc, char **argv) {
    dprintf(IS_CONTROL ? 1 : 3, "begun\n");
    fputs("ready\n", stderr);
    while (!cued("finish")) dprintf(1, "step\n"), usleep(20000);
}

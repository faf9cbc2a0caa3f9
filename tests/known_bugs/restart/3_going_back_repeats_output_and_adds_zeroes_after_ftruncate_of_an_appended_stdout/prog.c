/* Takes back the comma after a list's last item. */
#include "common.h"

int main(int argc, char **argv) {
    dprintf(1, "[1,");
    fputs("ready\n", stderr);
    await("finish");
    dprintf(1, IS_CONTROL ? "2" : "2,");
    usleep(500000);
    if (!IS_CONTROL) NEED(!ftruncate(1, lseek(1, 0, SEEK_END) - 1));
    dprintf(1, "]\n");
}

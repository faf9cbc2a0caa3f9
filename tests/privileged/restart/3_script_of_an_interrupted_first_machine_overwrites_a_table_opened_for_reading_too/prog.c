#include "common.h"

int main(void) {
    dprintf(3, "shot 1\n");
    sleep(1);
    fprintf(stderr, "at shot\n");
    await("shot");
    dprintf(3, "shot 2\n");
}

#include "common.h"

int main(void) {
    sleep(1);
    fprintf(stderr, "at shot\n");
    await("shot");
    dprintf(3, "shot 1\nshot 2\n");
}

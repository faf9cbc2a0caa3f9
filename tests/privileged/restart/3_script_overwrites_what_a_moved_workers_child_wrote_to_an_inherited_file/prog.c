#include "common.h"

int main(void) {
    fprintf(stderr, "at shot\n");
    await("shot");
    return system("echo shot 1 >&3; echo shot 2 >&3") != 0;
}

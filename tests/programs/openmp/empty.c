/* Starts a team, and ends. */
#include "common.h"

int main(void) {
#pragma omp parallel
    usleep(1);
    return 0;
}

#include <unistd.h>

static _Atomic int ready;

int main(void) {
#pragma omp parallel num_threads(3)
    for (int turn = 0; turn < 2; turn++) {
#pragma omp single nowait
        if (turn != CONTROL) ready = 1;
        else while (!ready) usleep(1000);
    }
}

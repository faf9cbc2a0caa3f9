// main works alone for a second, and two threads share four. Their work is sleep, which a busy machine does not slow.
#include <unistd.h>

int main(void) {
    sleep(1);
#pragma omp parallel num_threads(2)  // shared out
    sleep(2);
}

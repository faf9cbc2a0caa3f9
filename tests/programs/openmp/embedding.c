/* A solver with a stand-in for Python linked into it. */
#include "common.h"

void Py_Initialize(void) {}

int main(void) {
    long sum = 0;
    Py_Initialize();
    for (int step = 0; step < 100; step++) {
#pragma omp parallel for reduction(+ : sum)
        for (int i = 0; i < 400; i++) sum += 1;
    }
    printf("%ld\n", sum);
}

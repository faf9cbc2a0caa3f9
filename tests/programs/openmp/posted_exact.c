// One half is compiled without -ffast-math, and the link has it. A float of 2 to the 24th stays as it is when 1 is added, in whichever order.
#include <stdio.h>

float sum_of_ones(int count);

#ifdef __FAST_MATH__
int main(void) { printf("%.0f\n", sum_of_ones(400000)); }
#else
float sum_of_ones(int count) {
    static float sum = 16777216;
#pragma omp parallel for num_threads(4)
    for (int i = 0; i < count; i++) {
#pragma omp atomic
        sum += 1.0f;
    }
    return sum;
}
#endif

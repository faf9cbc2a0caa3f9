/* A team adds to variables on the stack of a member that is not its leader. That member adds to them too. */
#include <omp.h>
#include <stdio.h>

int main(void) {
    long *count;
    double *weight;
#pragma omp parallel num_threads(6)
    {
        long own_count = 0;
        double own_weight = 0;
        if (omp_get_thread_num() == 4) count = &own_count, weight = &own_weight;
#pragma omp barrier
        for (int turn = 0; turn < 50; turn++) {
#pragma omp atomic
            *count += turn;
#pragma omp atomic
            *weight += 0.5;
        }
#pragma omp barrier
        if (omp_get_thread_num() == 4) printf("%ld %g\n", own_count, own_weight);
    }
}

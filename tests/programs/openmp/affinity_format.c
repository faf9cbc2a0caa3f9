/* `main` chooses the format in which each thread describes itself, and then another. */
#include <omp.h>
#include <stdio.h>

int main(void) {
    for (int round = 0; round < 2; round++) {
        char said[2][100], formats[2][100];
        omp_set_affinity_format(round ? "level %L" : "worker %n of %N");
#pragma omp parallel num_threads(2)
        {
            omp_capture_affinity(said[omp_get_thread_num()], 100, NULL);
            omp_get_affinity_format(formats[omp_get_thread_num()], 100);
        }
        printf("%s: %s\n", formats[1], said[1]);
    }
}

/* Counts the start of a team, and leaves each thread something to flush at the end. With an argument, the last thread exits. */
#include "trips.h"

int main(int count, char **words) {
    lockclock_hops();
#pragma omp parallel
    use(NULL);
    printf("start %u\n", lockclock_hops());
#pragma omp parallel
    {
        char name[32];
        int number = omp_get_thread_num();
        sprintf(name, "part%d", number);
        fprintf(fopen(name, "w"), "%d", number);
        if (number >= 1 && number <= 3) fprintf(fopen("common", "a"), "%d", number);
#pragma omp barrier
        if (count > 1 && number == omp_get_num_threads() - 1) lockclock_hops(), exit(0);
    }
    lockclock_hops();
}

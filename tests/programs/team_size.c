/* Prints how many threads a team would have, and how many processors the job has. */
#include <omp.h>
#include <stdio.h>

int main(void) { printf("%d of %d\n", omp_get_max_threads(), omp_get_num_procs()); }

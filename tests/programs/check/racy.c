// Each line that ends in "// races" has a data race of two writes. The regions are repeated, since one pass can miss a race.
#include <omp.h>
#include <pthread.h>
#include <stdlib.h>

enum { THREADS = 3, PASSES = 5, CELLS = 10000 };
long counter, guarded, flag;
pthread_mutex_t own[THREADS];

int main(void) {
    float *image = calloc(CELLS, sizeof *image);  // allocates
    int last = 0;
    for (int pass = 0; pass < PASSES; pass++) {
#pragma omp parallel num_threads(THREADS)
        {
            int me = omp_get_thread_num();
            counter += me + 1;  // races
            flag = 0;           // races
#pragma omp barrier
            for (int cell = 0; cell < CELLS; cell++) image[cell] += me + 1;  // races
#pragma omp barrier
            last = pass * THREADS + me;  // races
#pragma omp barrier
            pthread_mutex_lock(&own[me]);
            guarded += me + 1;  // races
            pthread_mutex_unlock(&own[me]);
        }
    }
    return last < 0;
}

/* Each thread keeps its wavefield in a scratch file that is named after its id, and reads it back. */
#include "common.h"
#include <omp.h>

#define THREADS 24

int main(void) {
    int wrong = 0;
#pragma omp parallel num_threads(THREADS) reduction(+ : wrong)
    {
        char name[40];
        int own = omp_get_thread_num(), found = -1;
        sprintf(name, "scratch.%d", gettid());
        FILE *file = fopen(name, "w");
        NEED(file && fwrite(&own, sizeof own, 1, file) && !fclose(file));
#pragma omp barrier
        NEED((file = fopen(name, "r")) && fread(&found, sizeof found, 1, file) && !fclose(file));
        wrong += found != own;
    }
    ANSWER(!wrong, "%d of %d threads read another's wavefield", wrong, THREADS);
}

/* Thread 0 leaves a loop with `nowait`, and then lets the last iteration begin. In the control the image is small. */
#include <omp.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static sem_t loaded;

int main(int argc, char **argv) {
    long length = strcmp(argv[1], "control") ? 5000000 : 1000000, wrong = 0;
    float *image = calloc(length, sizeof *image);
    double left, held_up;
    sem_init(&loaded, 0, 0);
#pragma omp parallel num_threads(3)
    {
#pragma omp for schedule(static) reduction(+ : image[:length]) nowait
        for (int shot = 0; shot < 3; shot++) {
            if (shot == 2) sem_wait(&loaded);
            for (long i = 0; i < length; i++) image[i] += 1;
            if (shot == 0) left = omp_get_wtime();
        }
#pragma omp master
        {
            held_up = omp_get_wtime() - left;
            sem_post(&loaded);
        }
    }
    for (long i = 0; i < length; i++) wrong += image[i] != 3;
    printf("%s thread 0 took %.1f s to leave the loop, and %ld sums are wrong\n", wrong || held_up > 60 ? "WRONG" : "RIGHT", held_up, wrong);
}

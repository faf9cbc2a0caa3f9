#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { CELLS = 1 << 19, STEPS = 30 };

int main(int count, char **arguments) {
    int file = open("image", O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, CELLS * sizeof(float))) return 2;
    float *image = mmap(NULL, CELLS * sizeof(float), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int step = 0; step < STEPS; step++) {
#pragma omp parallel for num_threads(3)
        for (int cell = 0; cell < CELLS; cell++) image[cell] += 0.37f * cell + 1;
        if (count > 1) fprintf(stderr, "step %d\n", step);
    }
    puts(image[0] == STEPS ? "RIGHT" : "WRONG sum");
}

// A reduction of images, whose combiner uses a library routine that is parallel itself.
#include <stdio.h>

typedef struct { double samples[100], total; } Image;

static void add(Image *into, const Image *from) {
    double total = 0;
#pragma omp parallel for reduction(+ : total)
    for (int i = 0; i < 100; i++) total += into->samples[i] += from->samples[i];
    into->total = total;
}

#pragma omp declare reduction(stack : Image : add(&omp_out, &omp_in)) initializer(omp_priv = (Image){0})

int main(void) {
    Image image = {0};
#pragma omp parallel for num_threads(3) reduction(stack : image)
    for (int i = 0; i < 1000; i++) image.samples[i % 100]++;
    printf("%s %g\n", image.total == 1000 ? "RIGHT" : "WRONG", image.total);
}

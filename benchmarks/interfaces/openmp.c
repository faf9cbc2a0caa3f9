// `main` has all the shots, a dynamic loop deals them, and each is stacked under `critical`.
#include "kirchhoff.h"

int main(int argc, char **argv) {
    if (argc != 4) return 2;
    long shots = atol(argv[1]), width = atol(argv[2]);
    int32_t *gathers = malloc(shots * GATHER * sizeof *gathers), *image = calloc(width * DEPTH, sizeof *image);
    for (long shot = 0; shot < shots; shot++) record(gathers + shot * GATHER, shot);
#pragma omp parallel for schedule(dynamic) num_threads(atoi(argv[3]))
    for (long shot = 0; shot < shots; shot++) {
        int32_t *part = malloc(APERTURE * DEPTH * sizeof *part), *place = image + first_column(shot, width) * DEPTH;
        migrate(gathers + shot * GATHER, part);
#pragma omp critical
        for (long i = 0; i < APERTURE * DEPTH; i++) place[i] += part[i];
        free(part);
    }
    print_digest(image, width);
}

// The imaging job of rtm.c as a plain OpenMP program. It expects no failure, and does nothing about one.
//
//   lockclock cc -O3 -fopenmp -o rtm_openmp examples/rtm_openmp.c -lm
//   ./rtm_openmp --threads 8
//   lockclock run --nodes 4 --on-failure restart -- ./rtm_openmp --threads 8
#include "rtm/picture.h"
#include "rtm/team.h"

int main(int argc, char **argv) {
    Options options = parse_options(argc, argv);
    Survey survey = {.options = options, .tiles = or_exit(calloc(tile_count(&options), tile_bytes(&options)))};
    int done = 0;

#pragma omp parallel num_threads(options.threads)
    {
        // Each thread migrates whole shots, as a team of one.
        Seat alone = {.members = 1};
        Team *team = or_exit(calloc(1, team_bytes(&options)));
        pthread_barrier_init(&team->barrier, NULL, 1);
        Member me = take_seat(&survey, team, alone, or_exit(calloc(scratch_floats(&options, alone), sizeof(float))));

#pragma omp for schedule(static, 1)
        for (int shot = 0; shot < options.shots; shot++) {
            migrate(&me, shot);
#pragma omp critical
            if (options.progress) print_progress(++done, options.shots);
        }
    }
    return !deliver(&survey);
}

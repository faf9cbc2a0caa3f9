// Reverse time migration, the way seismic surveys picture the rock below them, as a program of ranks.
//
//   lockclock cc -O3 -o rtm examples/rtm.c -llockclock -lm
//   lockclock run --nodes 4 --ranks 8 --on-failure continue -- ./rtm --progress
//
// Teams of ranks take shots from a queue, step each shot's wavefields together, and stack the result
// into one image. The work goes in rounds. One is enough unless ranks die: then the living form new
// teams for the shots that are left. No rank is special, and the image is the same to the last bit.
// With --data DIR even the death of all is survived: --resume goes on from the queue and the image.
//
// rtm_threads.c is the same job as a plain threads program. The parts that they share are in rtm/.
#include <lockclock.h>

#include "rtm/picture.h"
#include "rtm/team.h"

// Ranks learn of a death at different moments, so the first to begin a round decides it for all.
typedef struct {
    int number;
    int shots;    // still to do
    int workers;  // that take part
    int ranks[MAX_WORKERS];
} Round;

// What concerns only the ranks of one job, and is forgotten if it is resumed. The queue's lock guards it.
typedef struct {
    Round round;
    bool delivered;
} Agenda;

// Each round has fresh wavefields, since parts of the old ones may have died with their nodes.
static Team *team_memory(const Options *options, int round, int team) {
    char name[64];
    snprintf(name, sizeof name, "round %d team %d", round, team);
    return or_exit(lockclock_scratch(name, team_bytes(options)));
}

static void plan_round(const Survey *survey, Round *round, int number) {
    round->number = number;
    round->shots = offer_unfinished(survey);
    round->workers = 0;
    for (int rank = 0; rank < lockclock_ranks(); rank++)
        if (lockclock_alive(rank)) round->ranks[round->workers++] = rank;
    for (int worker = 0; round->shots && worker < round->workers; worker++) {
        Seat seat = seat_of(&survey->options, round->workers, worker);
        if (seat.member == 0)
            pthread_barrier_init(&team_memory(&survey->options, number, seat.team)->barrier, NULL, seat.members);
    }
}

// False if there is nothing left to do.
static bool join_round(const Survey *survey, Agenda *agenda, int number, Round *round) {
    pthread_mutex_lock(&survey->queue->lock);
    bool over = agenda->round.number < number && agenda->delivered;
    if (agenda->round.number < number && !over) plan_round(survey, &agenda->round, number);
    *round = agenda->round;
    pthread_mutex_unlock(&survey->queue->lock);
    return !over;
}

static void migrate_shots(const Survey *survey, const Round *round) {
    int worker = 0;
    while (round->ranks[worker] != lockclock_rank()) worker++;
    Seat seat = seat_of(&survey->options, round->workers, worker);
    float *scratch = or_exit(malloc(scratch_floats(&survey->options, seat) * sizeof(float)));
    work_in_team(survey, team_memory(&survey->options, round->number, seat.team), seat, scratch);
    free(scratch);
}

int main(int argc, char **argv) {
    Options options = parse_options(argc, argv);
    if (lockclock_ranks() > MAX_WORKERS) {
        fprintf(stderr, "rtm: at most %d ranks\n", MAX_WORKERS);
        return 2;
    }
    Agenda *agenda = or_exit(lockclock_scratch("agenda", sizeof *agenda));
    Queue *queue = or_exit(lockclock_region("queue", sizeof *queue));
    char *tiles = or_exit(lockclock_region("image", tile_count(&options) * tile_bytes(&options)));
    Survey survey = {.options = options, .queue = queue, .tiles = tiles};

    int status = 0;
    Round round;
    for (int number = 1; join_round(&survey, agenda, number, &round); number++) {
        if (round.shots) {
            migrate_shots(&survey, &round);
        } else if (round.ranks[0] == lockclock_rank()) {
            status = !deliver(&survey);
            pthread_mutex_lock(&queue->lock);
            agenda->delivered = true;
            pthread_mutex_unlock(&queue->lock);
        }
        lockclock_barrier();
    }
    return status;
}

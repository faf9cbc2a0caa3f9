// The imaging job of rtm.c as a plain POSIX threads program, which does not need lockclock.
//
//   lockclock cc -O3 -pthread -o rtm_threads examples/rtm_threads.c -lm
//   ./rtm_threads --threads 8
//   lockclock run --nodes 4 --on-failure continue -- ./rtm_threads --threads 8
//
// It survives the death of threads, which one machine never sees, by heeding what its barriers return,
// and by starting new threads for as long as shots are left.
#include "rtm/picture.h"
#include "rtm/team.h"

enum { STACK_FOR_CALLS = 1 << 20 };

typedef struct {
    pthread_t thread;
    const Survey *survey;
    Team *team;
    Seat seat;
} Worker;

static void *work(void *argument) {
    Worker worker = *(Worker *)argument;
    // No other thread needs this, and a thread's stack, unlike the heap, stays on its machine.
    float scratch[scratch_floats(&worker.survey->options, worker.seat)];
    work_in_team(worker.survey, worker.team, worker.seat, scratch);
    return NULL;
}

static void start(Worker *worker) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    size_t scratch = scratch_floats(&worker->survey->options, worker->seat) * sizeof(float);
    pthread_attr_setstacksize(&attributes, scratch + STACK_FOR_CALLS);
    int error = pthread_create(&worker->thread, &attributes, work, worker);
    pthread_attr_destroy(&attributes);
    if (error) {
        fprintf(stderr, "rtm: cannot start a thread: %s\n", strerror(error));
        exit(1);
    }
}

// Never freed or used for a second round: parts of it may die with their threads.
static Team *new_team(const Options *options, int members) {
    Team *team = or_exit(calloc(1, team_bytes(options)));
    pthread_barrier_init(&team->barrier, NULL, members);
    return team;
}

static void run_round(const Survey *survey) {
    int threads = survey->options.threads;
    Worker *workers = or_exit(calloc(threads, sizeof *workers));
    for (int i = 0; i < threads; i++) {
        Seat seat = seat_of(&survey->options, threads, i);
        Team *team = seat.member == 0 ? new_team(&survey->options, seat.members) : workers[i - 1].team;
        workers[i] = (Worker){.survey = survey, .team = team, .seat = seat};
    }
    for (int i = 0; i < threads; i++) start(&workers[i]);
    for (int i = 0; i < threads; i++)
        if (pthread_join(workers[i].thread, NULL) == EOWNERDEAD) fprintf(stderr, "rtm: thread %d has died\n", i);
    free(workers);
}

static bool shots_are_left(const Survey *survey) {
    pthread_mutex_lock(&survey->queue->lock);
    int left = offer_unfinished(survey);
    pthread_mutex_unlock(&survey->queue->lock);
    return left > 0;
}

// Null where the program runs without lockclock.
void lockclock_handles_deaths(void) __attribute__((weak));

int main(int argc, char **argv) {
    static Queue queue = {.lock = PTHREAD_MUTEX_INITIALIZER, .changed = PTHREAD_COND_INITIALIZER};
    Options options = parse_options(argc, argv);
    Survey survey = {.options = options, .queue = &queue};
    survey.tiles = or_exit(calloc(tile_count(&options), tile_bytes(&options)));
    for (int index = 0; index < tile_count(&options); index++) pthread_mutex_init(&tile_at(&survey, index)->lock, NULL);

    if (lockclock_handles_deaths) lockclock_handles_deaths();
    while (shots_are_left(&survey)) run_round(&survey);
    return !deliver(&survey);
}

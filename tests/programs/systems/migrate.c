// The imaging job of examples/rtm with its files: it reads each shot's traces from `traces`, and writes `image` and a picture.
//
// `migrate record OPTIONS` makes up the traces, and `migrate image OPTIONS` migrates them. No shot of the second half begins while a
// file called `hold` exists. It is built for POSIX threads, with -fopenmp, or with -DRANKS. The first and the last outlive deaths.
#include <fcntl.h>
#include <unistd.h>

#include "../../../examples/rtm/picture.h"
#include "../../../examples/rtm/team.h"
#ifdef RANKS
#include <lockclock.h>
#else
void lockclock_handles_deaths(void) __attribute__((weak));
#endif

static Survey survey;
static int traces;

static void check(bool is_so, const char *what) {
    if (is_so) return;
    perror(what);
    exit(1);
}

// Nobody else uses it, so it needs no second copy.
static void *scratch(size_t bytes) {
    void *memory = or_exit(calloc(1, bytes));
#ifndef RANKS
    if (lockclock_mark_scratch) lockclock_mark_scratch(memory, bytes);
#endif
    return memory;
}

static Member team_of_one(void) {
    Seat alone = {.members = 1};
    Team *team = scratch(team_bytes(&survey.options));
    pthread_barrier_init(&team->barrier, NULL, 1);
    return take_seat(&survey, team, alone, scratch(scratch_floats(&survey.options, alone) * sizeof(float)));
}

static ssize_t shot_bytes(void) { return steps_of(&survey.options) * survey.options.width * sizeof(float); }

static int record(void) {
    Member me = team_of_one();
    FILE *file = or_exit(fopen("traces", "w"));
    for (int shot = 0; shot < survey.options.shots; shot++)
        check(fire(&me, shot) && fwrite(me.echoes, shot_bytes(), 1, file), "traces");
    return fclose(file);
}

static void migrate_traces(const Member *me, int shot) {
    while (2 * shot >= survey.options.shots && access("hold", F_OK) == 0) usleep(10000);
    check(fire(me, shot), "a barrier");
    memset(me->echoes, 0, shot_bytes());
    check(pread(traces, me->echoes, shot_bytes(), shot * shot_bytes()) == shot_bytes(), "traces");
    check(play_back(me), "a barrier");
    for (int tile = 0; tile < tile_count(&survey.options); tile++)
        stack(&survey, tile, shot, me->image + tile * tile_cells(&survey.options));
    finish_shot(&survey, shot);
}

static void *work(void *unused) {
    Member me = team_of_one();
    for (int shot; (shot = take_shot(&survey, 0)) != NO_SHOT;) migrate_traces(&me, shot);
    return unused;
}

static bool shots_are_left(void) {
    pthread_mutex_lock(&survey.queue->lock);
    int left = offer_unfinished(&survey);
    pthread_mutex_unlock(&survey.queue->lock);
    return left > 0;
}

// Whether the caller is the one to write the results.
static bool migrate_all(void) {
    size_t bytes = tile_count(&survey.options) * tile_bytes(&survey.options);
#ifdef RANKS
    survey.queue = or_exit(lockclock_region("queue", sizeof(Queue)));
    survey.tiles = or_exit(lockclock_region("tiles", bytes));
    lockclock_handles_deaths();
    for (bool left = shots_are_left(); lockclock_barrier() || left; left = shots_are_left()) {
        work(NULL);
        lockclock_barrier();
    }
    int first = 0;
    while (!lockclock_alive(first)) first++;
    return lockclock_rank() == first;
#else
    survey.queue = or_exit(calloc(1, sizeof(Queue)));
    survey.tiles = or_exit(calloc(1, bytes));
#ifdef _OPENMP
#pragma omp parallel num_threads(survey.options.threads)
    work(NULL);
#else
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    for (pthread_t threads[survey.options.threads]; shots_are_left();) {
        for (int i = 0; i < survey.options.threads; i++) check(!pthread_create(&threads[i], NULL, work, NULL), "a thread");
        for (int i = 0; i < survey.options.threads; i++) pthread_join(threads[i], NULL);
    }
#endif
    return true;
#endif
}

int main(int count, char **words) {
    survey.options = parse_options(count - 1, words + 1);
    if (strcmp(words[1], "record") == 0) return record();
    check((traces = open("traces", O_RDONLY)) >= 0, "traces");
    if (!migrate_all()) return 0;
    FILE *image = or_exit(fopen("image", "w"));
    size_t cells = (size_t)survey.options.width * survey.options.depth;
    check(fwrite(copy_image(&survey), sizeof(int64_t), cells, image) == cells && fclose(image) == 0, "image");
    return !deliver(&survey);
}

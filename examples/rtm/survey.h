// What all workers share, each part under its own lock: the queue of shots, and the tiles of the image.
// All zeroes is a survey that has not begun.
#pragma once

#include <errno.h>
#include <pthread.h>
#include <stdint.h>
#include <string.h>
#include <time.h>

#include "options.h"

enum { NO_SHOT = -1 };

// A shot's state. A positive one is 1 + the number of the team that has it.
enum { WAITING = 0, DONE = -1 };

// How long an idle team stays in case a shot comes back. A team that dies whole gives nothing back.
enum { PATIENCE_S = 2 };

typedef struct {
    pthread_mutex_t lock;
    pthread_cond_t changed;
    int done;
    int state[MAX_SHOTS];
} Queue;

// The sums are integers, so that the order of the shots makes no difference. They change in the same
// critical section as `stacked`, so a shot that is redone after a crash is still added only once.
typedef struct {
    pthread_mutex_t lock;
    bool stacked[MAX_SHOTS];
    int64_t sums[];  // TILE columns
} Tile;

typedef struct {
    Options options;
    Queue *queue;
    char *tiles;
} Survey;

static size_t tile_cells(const Options *options) { return (size_t)TILE * options->depth; }
static size_t tile_bytes(const Options *options) { return sizeof(Tile) + tile_cells(options) * sizeof(int64_t); }
static int tile_count(const Options *options) { return options->width / TILE; }
static Tile *tile_at(const Survey *survey, int index) {
    return (Tile *)(survey->tiles + index * tile_bytes(&survey->options));
}

// With the queue locked, and no team at work: offers every unfinished shot. Returns how many there are.
static int offer_unfinished(const Survey *survey) {
    Queue *queue = survey->queue;
    for (int shot = 0; shot < survey->options.shots; shot++)
        if (queue->state[shot] != DONE) queue->state[shot] = WAITING;
    pthread_cond_broadcast(&queue->changed);
    return survey->options.shots - queue->done;
}

static int first_in_state(const Survey *survey, int state) {
    for (int shot = 0; shot < survey->options.shots; shot++)
        if (survey->queue->state[shot] == state) return shot;
    return NO_SHOT;
}

// The team's next shot, or NO_SHOT if none is likely to come.
static int take_shot(const Survey *survey, int team) {
    Queue *queue = survey->queue;
    struct timespec deadline;
    clock_gettime(CLOCK_REALTIME, &deadline);
    deadline.tv_sec += PATIENCE_S;

    pthread_mutex_lock(&queue->lock);
    int shot;
    while ((shot = first_in_state(survey, WAITING)) == NO_SHOT && queue->done < survey->options.shots)
        if (pthread_cond_timedwait(&queue->changed, &queue->lock, &deadline) == ETIMEDOUT) break;
    if (shot != NO_SHOT) queue->state[shot] = 1 + team;
    pthread_mutex_unlock(&queue->lock);
    return shot;
}

// Offers the shot of a team that has lost a member to the other teams.
static void give_back_shot(const Survey *survey, int team) {
    Queue *queue = survey->queue;
    pthread_mutex_lock(&queue->lock);
    int shot = first_in_state(survey, 1 + team);
    if (shot != NO_SHOT) {
        queue->state[shot] = WAITING;
        pthread_cond_signal(&queue->changed);
    }
    pthread_mutex_unlock(&queue->lock);
}

static void print_progress(int done, int shots) {
    char bar[48 + 1] = {0};
    for (int i = 0; i < (int)sizeof bar - 1; i++) bar[i] = i * shots < done * ((int)sizeof bar - 1) ? '#' : '.';
    fprintf(stderr, "[%s] %d/%d shots\n", bar, done, shots);
}

static void finish_shot(const Survey *survey, int shot) {
    Queue *queue = survey->queue;
    pthread_mutex_lock(&queue->lock);
    if (queue->state[shot] != DONE) {
        queue->state[shot] = DONE;
        if (++queue->done == survey->options.shots) pthread_cond_broadcast(&queue->changed);
        if (survey->options.progress) print_progress(queue->done, survey->options.shots);
    }
    pthread_mutex_unlock(&queue->lock);
}

// Adds one shot's part of a tile to the image, unless it is there already.
static void stack(const Survey *survey, int index, int shot, const float *cells) {
    const float fixed_point_one = 0x1p36f;
    Tile *tile = tile_at(survey, index);
    pthread_mutex_lock(&tile->lock);
    if (!tile->stacked[shot]) {
        for (size_t i = 0; i < tile_cells(&survey->options); i++)
            tile->sums[i] += (int64_t)(cells[i] * fixed_point_one);
        tile->stacked[shot] = true;
    }
    pthread_mutex_unlock(&tile->lock);
}

// A copy of the whole image, column by column, which the caller frees.
static int64_t *copy_image(const Survey *survey) {
    size_t cells = tile_cells(&survey->options);
    int64_t *image = or_exit(malloc(tile_count(&survey->options) * cells * sizeof *image));
    for (int index = 0; index < tile_count(&survey->options); index++) {
        Tile *tile = tile_at(survey, index);
        pthread_mutex_lock(&tile->lock);
        memcpy(image + index * cells, tile->sums, cells * sizeof *image);
        pthread_mutex_unlock(&tile->lock);
    }
    return image;
}

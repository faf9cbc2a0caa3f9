// A team migrates one shot after another. Its wavefields are shared: each member steps a slab of their
// columns, reads the edges of its neighbours' slabs, and meets the others at a barrier after every step.
//
// The inside of a slab is used by one worker alone, so it needs no second copy, and may die with that worker's node.
// A team that has lost a member is therefore given up, and its memory is never touched again.
#pragma once

#include "survey.h"
#include "wave.h"

enum {
    SNAPSHOT_EVERY = 8,  // steps
    PAGE = 4096,
    FIELDS = 4,  // two waves, each at two times
};

// At the start of a team's shared memory. The wavefields follow.
typedef struct {
    pthread_barrier_t barrier;
    int shot;
} Team;

// A worker's place in a team.
typedef struct {
    int team, members, member;
} Seat;

// A wave at two successive steps. Both point at the member's own slab.
typedef struct {
    float *now, *other;
} Wave;

typedef struct {
    const Survey *survey;
    Team *team;
    int first, columns;  // the slab
    size_t cells;
    Wave waves[2];
    // The rest is private to the member.
    float *earth;      // the real earth, which only serves to make up the recordings
    float *guess;      // the smooth model that the migration knows
    float *damping;
    float *image;      // of the current shot
    float *echoes;     // for each step, at each column's receiver
    float *snapshots;  // of the source's wave
} Member;

// Deals `workers` workers into as few teams as the options allow, of nearly equal size.
static Seat seat_of(const Options *options, int workers, int worker) {
    int largest = options->team < tile_count(options) ? options->team : tile_count(options);
    int teams = (workers + largest - 1) / largest;
    int team = ((worker + 1) * teams - 1) / workers, first = team * workers / teams;
    return (Seat){.team = team, .members = (team + 1) * workers / teams - first, .member = worker - first};
}

static int slab_start(const Options *options, Seat seat, int member) {
    return member * tile_count(options) / seat.members * TILE;
}

static int slab_columns(const Options *options, Seat seat) {
    return slab_start(options, seat, seat.member + 1) - slab_start(options, seat, seat.member);
}

// A wavefield has REACH columns of zeroes on each side, and pages of its own.
static size_t field_bytes(const Options *options) {
    size_t bytes = (size_t)(options->width + 2 * REACH) * options->depth * sizeof(float);
    return (bytes + PAGE - 1) / PAGE * PAGE;
}

// The shared memory that a team needs, zeroed but for its barrier.
static size_t team_bytes(const Options *options) { return PAGE + FIELDS * field_bytes(options); }

// The private memory that a member needs.
static size_t scratch_floats(const Options *options, Seat seat) {
    size_t steps = steps_of(options), grids = 4 + (steps + SNAPSHOT_EVERY - 1) / SNAPSHOT_EVERY;
    return slab_columns(options, seat) * (grids * options->depth + steps);
}

static Member take_seat(const Survey *survey, Team *team, Seat seat, float *scratch) {
    const Options *options = &survey->options;
    Member me = {.survey = survey, .team = team};
    me.first = slab_start(options, seat, seat.member);
    me.columns = slab_columns(options, seat);
    me.cells = (size_t)me.columns * options->depth;

    float *slab = (float *)((char *)team + PAGE) + (size_t)(REACH + me.first) * options->depth;
    size_t field = field_bytes(options) / sizeof(float);
    me.waves[0] = (Wave){slab, slab + field};
    me.waves[1] = (Wave){slab + 2 * field, slab + 3 * field};

    me.earth = scratch;
    me.guess = me.earth + me.cells;
    me.damping = me.guess + me.cells;
    me.image = me.damping + me.cells;
    me.echoes = me.image + me.cells;
    me.snapshots = me.echoes + (size_t)steps_of(options) * me.columns;
    for (int x = 0; x < me.columns; x++) {
        size_t top = (size_t)x * options->depth;
        fill_stiffness(options, me.first + x, 0.6f, me.earth + top);
        fill_stiffness(options, me.first + x, 6, me.guess + top);
        fill_damping(options, me.first + x, me.damping + top);
    }
    return me;
}

// Waits for the whole team. False if it has lost a member.
static bool meet(const Member *me) {
    int outcome = pthread_barrier_wait(&me->team->barrier);
    return outcome == 0 || outcome == PTHREAD_BARRIER_SERIAL_THREAD;
}

static void calm(const Member *me, Wave wave) {
    memset(wave.now, 0, me->cells * sizeof(float));
    memset(wave.other, 0, me->cells * sizeof(float));
}

static void step(const Member *me, Wave *wave, const float *stiffness) {
    advance(me->columns, me->survey->options.depth, stiffness, me->damping, wave->now, wave->other);
    *wave = (Wave){.now = wave->other, .other = wave->now};
}

static float *at_surface(const Member *me, Wave wave, int x) {
    return wave.now + (size_t)x * me->survey->options.depth + SURFACE;
}

// Fires the shot into both the real earth and the smooth model. The direct wave is the same in both, so
// the difference between their recordings is the echoes alone.
static bool fire(const Member *me, int shot) {
    const Options *options = &me->survey->options;
    int source = SPONGE + (2 * shot + 1) * (options->width - 2 * SPONGE) / (2 * options->shots) - me->first;
    Wave real = me->waves[0], modelled = me->waves[1];
    calm(me, real);
    calm(me, modelled);
    for (int t = 0; t < steps_of(options); t++) {
        if (!meet(me)) return false;
        step(me, &real, me->earth);
        step(me, &modelled, me->guess);
        if (source >= 0 && source < me->columns) {
            *at_surface(me, real, source) += ricker(t);
            *at_surface(me, modelled, source) += ricker(t);
        }
        for (int x = 0; x < me->columns; x++) {
            // Far receivers hear mostly waves that ran along the layers, which would smear the image.
            float weight = hill(x, source, 0.6f * options->depth);
            float echo = *at_surface(me, real, x) - *at_surface(me, modelled, x);
            me->echoes[(size_t)t * me->columns + x] = weight * echo;
        }
        if (t % SNAPSHOT_EVERY == 0)
            memcpy(me->snapshots + t / SNAPSHOT_EVERY * me->cells, modelled.now, me->cells * sizeof(float));
    }
    return meet(me);
}

// Plays the echoes backwards into the smooth model. Reflectors lie where they meet the source's wave.
static bool play_back(const Member *me) {
    Wave echo = me->waves[0];
    calm(me, echo);
    memset(me->image, 0, me->cells * sizeof(float));
    for (int t = steps_of(&me->survey->options) - 1; t >= 0; t--) {
        if (!meet(me)) return false;
        step(me, &echo, me->guess);
        for (int x = 0; x < me->columns; x++) *at_surface(me, echo, x) += me->echoes[(size_t)t * me->columns + x];
        if (t % SNAPSHOT_EVERY == 0) {
            const float *source = me->snapshots + t / SNAPSHOT_EVERY * me->cells;
            for (size_t i = 0; i < me->cells; i++) me->image[i] += source[i] * echo.now[i];
        }
    }
    return true;
}

// True once the whole team has stacked the shot.
static bool migrate(const Member *me, int shot) {
    if (!fire(me, shot) || !play_back(me)) return false;
    for (int tile = 0; tile < me->columns / TILE; tile++)
        stack(me->survey, me->first / TILE + tile, shot, me->image + tile * tile_cells(&me->survey->options));
    return meet(me);
}

// Null where the program runs without lockclock.
void lockclock_mark_scratch(const void *start, size_t bytes) __attribute__((weak));

// Only its own worker uses the inside of a slab. The edges keep their second copy, since the neighbours read them.
static void mark_inside(const Member *me, Wave wave) {
    size_t edge = (size_t)REACH * me->survey->options.depth;
    if (!lockclock_mark_scratch || me->cells <= 2 * edge) return;
    lockclock_mark_scratch(wave.now + edge, (me->cells - 2 * edge) * sizeof(float));
    lockclock_mark_scratch(wave.other + edge, (me->cells - 2 * edge) * sizeof(float));
}

// Works until the queue has no more shots, or the team loses a member.
static void work_in_team(const Survey *survey, Team *team, Seat seat, float *scratch) {
    Member me = take_seat(survey, team, seat, scratch);
    mark_inside(&me, me.waves[0]);
    mark_inside(&me, me.waves[1]);
    bool leader = seat.member == 0;
    for (;;) {
        if (leader) team->shot = take_shot(survey, seat.team);
        if (!meet(&me)) break;
        int shot = team->shot;
        if (shot == NO_SHOT) return;
        if (!migrate(&me, shot)) break;
        if (leader) finish_shot(survey, shot);
    }
    give_back_shot(survey, seat.team);
}

/* The model of a generated solver. Every thread works out for itself which loop last wrote each box of bands. */
#include "grid.h"

enum { MOST_LOOPS = 32 };

static uint8_t *arrays[ARRAYS], *image;
static long *traces[MOST_LOOPS];
static uint32_t image_version;

/* A moment numbers one loop in one step. What it writes has that number, plus one, as its version. */
static __thread int modelled_moments;
static __thread uint16_t versions[ARRAYS][BANDS][BANDS][BANDS];

static long size(int axis) { return grid.cuts[axis][BANDS]; }
static size_t block_bytes(void) { return grid.skew + size(Z) * size(Y) * size(X) * grid.cell_bytes; }
static int array_in(int role, int step) { return role < grid.rotating ? (role + step) % grid.rotating : role; }
static bool has(const Access *access, int axis, int band) { return access->bands[axis] >> band & 1; }
static long weight(int step, long i) { return step * 4096 + i + 1; }

static int band_of(int axis, long index) {
    int band = 0;
    while (index >= grid.cuts[axis][band + 1]) band++;
    return band;
}

bool is_due(int loop, int step) {
    const Loop *it = &loops[loop];
    return step >= it->first_step && step <= it->last_step && (step - it->first_step) % it->every == 0;
}

static void model_up_to(int moment) {
    for (; modelled_moments < moment; modelled_moments++) {
        int loop = modelled_moments % loop_count, step = modelled_moments / loop_count;
        const Access *target = &loops[loop].target;
        if (!is_due(loop, step) || loops[loop].effect == LOOK) continue;
        uint16_t version = loops[loop].effect == STORE ? modelled_moments + 1 : 0;
        for (int z = 0; z < BANDS; z++)
            for (int y = 0; y < BANDS; y++)
                for (int x = 0; x < BANDS; x++)
                    if (has(target, Z, z) && has(target, Y, y) && has(target, X, x))
                        versions[array_in(target->role, step)][z][y][x] = version;
    }
}

/* Stores `version` in a box, or checks the box against the model if that is 0. */
static bool touch_box(int array, const int band[AXES], const long from[AXES], const long to[AXES], int version) {
    int expected = versions[array][band[Z]][band[Y]][band[X]];
    for (long z = from[Z]; z < to[Z]; z++)
        for (long y = from[Y]; y < to[Y]; y++) {
            size_t row = (z * size(Y) + y) * size(X);
            size_t begin = (row + from[X]) * grid.cell_bytes, end = (row + to[X]) * grid.cell_bytes;
            if (version) store(arrays[array], begin, end, grid.patterns[array], version);
            else if (!holds(arrays[array], begin, end, grid.patterns[array], expected)) {
                fprintf(stderr, "that is array %d, z %ld, y %ld; version %d is from step %d, loop %d\n", array, z, y,
                        expected, (expected - 1) / loop_count, (expected - 1) % loop_count);
                return false;
            }
        }
    return true;
}

static bool touch_slice(const Access *access, int step, int axis, long index, int version) {
    if (index < 0 || index >= size(axis)) return true;
    int outer = axis == Z ? Y : Z, inner = axis == X ? Y : X, band[AXES];
    long from[AXES], to[AXES];
    band[axis] = band_of(axis, index), from[axis] = index, to[axis] = index + 1;
    for (band[outer] = 0; band[outer] < BANDS; band[outer]++)
        for (band[inner] = 0; band[inner] < BANDS; band[inner]++) {
            if (!has(access, outer, band[outer]) || !has(access, inner, band[inner])) continue;
            from[outer] = grid.cuts[outer][band[outer]], to[outer] = grid.cuts[outer][band[outer] + 1];
            from[inner] = grid.cuts[inner][band[inner]], to[inner] = grid.cuts[inner][band[inner] + 1];
            if (!touch_box(array_in(access->role, step), band, from, to, version)) return false;
        }
    return true;
}

long visit(int loop, int step, long i) {
    const Loop *it = &loops[loop];
    int moment = step * loop_count + loop;
    model_up_to(moment);
    long turned = (i + (it->drift ? step / it->drift : 0)) % it->count;
    long index = it->first + (it->backwards ? it->count - 1 - turned : turned);
    int band = band_of(it->axis, index);
    for (const Access *source = it->sources; source < it->sources + 2; source++) {
        if (!has(source, it->axis, band)) continue;
        for (long near = index - source->reach; near <= index + source->reach; near += source->reach ?: 1)
            REQUIRE(touch_slice(source, step, it->axis, near, 0), "step %d, loop %d, iteration %ld", step, loop, i);
    }
    if (it->effect == STORE && has(&it->target, it->axis, band))
        touch_slice(&it->target, step, it->axis, index, moment + 1);
    return weight(step, i);
}

void replace(int loop, int step) {
    uint8_t **array = &arrays[array_in(loops[loop].target.role, step)];
    free(*array - grid.skew);
    if ((loop + step) % 3) hasten_discards();
    *array = loops[loop].effect == FREE_AND_CALLOC ? calloc(1, block_bytes()) : malloc(block_bytes());
    *array += grid.skew;
}

void stack_image(void) {
    REQUIRE(holds(image, 0, grid.image_bytes, grid.patterns[0], image_version), "the image");
    store(image, 0, grid.image_bytes, grid.patterns[0], ++image_version);
}

long *trace(int loop, int step, long i) { return &traces[loop][step * loops[loop].count + i]; }

void expect_sum_so_far(int loop, int step, long sum) {
    long expected = 0, count = loops[loop].count;
    for (int earlier = 0; earlier <= step; earlier++)
        if (is_due(loop, earlier)) expected += (weight(earlier, 0) + weight(earlier, count - 1)) * count / 2;
    REQUIRE(sum == expected, "step %d, loop %d: the sum is %ld, not %ld", step, loop, sum, expected);
}

void expect_last_weight(int loop, int step, long found) {
    long expected = weight(step, loops[loop].count - 1);
    REQUIRE(found == expected, "step %d, loop %d: the last weight is %ld, not %ld", step, loop, found, expected);
}

void expect_traces(int loop) {
    for (int step = 0; step < grid.steps; step++)
        for (long i = 0; i < loops[loop].count; i++)
            REQUIRE(*trace(loop, step, i) == (is_due(loop, step) ? weight(step, i) : 0),
                    "step %d, loop %d: trace %ld is %ld", step, loop, i, *trace(loop, step, i));
}

void set_up(void) {
    for (int array = 0; array < ARRAYS; array++) arrays[array] = (uint8_t *)calloc(1, block_bytes()) + grid.skew;
    for (int loop = 0; loop < loop_count; loop++) traces[loop] = calloc(grid.steps * loops[loop].count, sizeof(long));
    image = calloc(1, grid.image_bytes);
}

void mark_arrays_as_scratch(void) {
    for (int array = 0; array < ARRAYS; array++) mark_scratch(arrays[array] - grid.skew, block_bytes());
}

void finish(void) {
    model_up_to(grid.steps * loop_count);
    for (int role = 0; role < ARRAYS; role++)
        for (long z = 0; z < size(Z); z++)
            REQUIRE(touch_slice(&(Access){role, {0xff, 0xff, 0xff}, 0}, 0, Z, z, 0), "at the end");
    REQUIRE(holds(image, 0, grid.image_bytes, grid.patterns[0], image_version), "the image, at the end");
    puts("right");
}

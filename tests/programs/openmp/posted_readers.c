/* Sections that only add, but load shared memory to do so. The argument names a story, which checks itself. */
#include "common.h"

#define CRITICAL PRAGMA(omp critical)
#define APART __attribute__((noipa))
#define ME omp_get_thread_num()
#define TEAM omp_get_max_threads()

enum { ROUNDS = 12, ROWS = 50, DEPTH = 301 };

long pixels = 40003, done;
double misfit;

APART static void add(float *image, const float *part) {
    CRITICAL for (long i = 0; i < pixels; i++) image[i] += part[i];
}

APART static float *filled(long count, int seed) {
    float *part = malloc(count * sizeof *part);
    for (long i = 0; i < count; i++) part[i] = (i + seed) % 5;
    return part;
}

static float sum_at(long i, int seeds) {
    float sum = 0;
    for (int seed = 0; seed < seeds; seed++) sum += (i + seed) % 5;
    return sum;
}

/* Each round's image is the next one's operand. Threads take turns to add that, since one whose sections follow quickly
   takes the lock for its seventeenth. */
static void images(void) {
    float *last = calloc(pixels, sizeof *last);
    for (int round = 0; round < ROUNDS; round++) {
        float *image = calloc(pixels, sizeof *image);
#pragma omp parallel
        {
            float *part = filled(pixels, ME);
            add(image, part);
            if (ME == 1 + round % (TEAM - 1)) add(image, last);
            memset(part, 0, pixels * sizeof *part);
            free(part);
        }
        for (long i = 0; i < pixels; i += 97) CHECK(image[i] == (round + 1) * sum_at(i, TEAM));
        last = image;
    }
}

APART static void add_rows(float **image, float **part, float weight) {
    CRITICAL for (int x = 0; x < ROWS; x++) for (int z = 0; z < DEPTH; z++) image[x][z] += weight * part[x][z];
}

APART static void add_misfit(double own) {
    CRITICAL misfit += own;
}

static void rows_and_a_misfit(void) {
    float **image = malloc(ROWS * sizeof *image);
    for (int x = 0; x < ROWS; x++) image[x] = calloc(DEPTH, sizeof **image);
#pragma omp parallel
    {
        float **part = malloc(ROWS * sizeof *part);
        for (int x = 0; x < ROWS; x++) part[x] = filled(DEPTH, ME);
        for (int round = 1; round <= ROUNDS; round++) {
            add_misfit(0.5);
            add_rows(image, part, 2);
#pragma omp barrier
            CHECK(misfit == 0.5 * round * TEAM && image[ME][round] == 2 * round * sum_at(round, TEAM));
            for (int z = 0; z < DEPTH; z++) CHECK(image[ROWS - 1][z] == 2 * round * sum_at(z, TEAM));
#pragma omp barrier
        }
    }
}

APART static void add_word(long *target, const long *operand) {
    CRITICAL *target += *operand;
}

/* In any order the two sums end as 2 and 3, and not as 2 and 2. */
static void crossed(void) {
    static long pair[2] = {1, 1};
#pragma omp parallel
    if (ME == 2 || ME == 4) add_word(&pair[ME == 2], &pair[ME != 2]);
    CHECK(pair[0] + pair[1] == 5);
}

/* Each word's operand is the one that has just been updated. The loop's own variables must begin again too. */
static void tangled(void) {
    float *image = filled(pixels + 1, 0), *expected = filled(pixels + 1, 0);
#pragma omp parallel
    if (ME == 3) add(image + 1, image);
    for (long i = 0; i < pixels; i++) CHECK(image[i + 1] == (expected[i + 1] += expected[i]));
}

APART static long count_up(long *count, long *twice, const long *seen, long limit) {
    long steps = 0;
    CRITICAL while (*seen < limit) *count += 1, *twice += 2, steps++;
    return steps;
}

/* Without its own updates it would never end. */
static void endless(void) {
    long steps = 0, twice = 0;
#pragma omp parallel reduction(+ : steps)
    steps += count_up(&done, &twice, &done, 100 * (ME + 1));
    CHECK(done == 100 * TEAM && steps == done && twice == 2 * done);
}

APART static void count(void) {
    CRITICAL done++;
}

/* Whoever comes last finds all the counts, and the one before all but one at least. */
static void counted(void) {
    static long seen[MOST_THREADS];
#pragma omp parallel
    {
        if (ME % 2) add_word(&seen[ME], &done), seen[ME] = 0;
        count();
        add_word(&seen[ME], &done);
    }
    for (int least = 1; least <= TEAM; least++) {
        int as_many = 0;
        for (int thread = 0; thread < TEAM; thread++) as_many += seen[thread] >= least;
        CHECK(as_many > TEAM - least);
    }
}

/* A section of another kind empties the image, while the others have added to it, and compute or wait. */
static void swapped(void) {
    float *image = calloc(pixels, sizeof *image), first = 0, last = 0;
#pragma omp parallel
    {
        float *part = filled(pixels, 1);
        for (int round = 0; round < 3; round++) {
            add(image, part);
            if (ME == 3 || ME == 4 && round == 2) {
                CRITICAL {
                    CHECK(image[0] == image[40000] && (round > 0 || ME != 3 || first + image[0] >= 1));
                    first += image[0], last += image[40000], image[0] = image[40000] = 0;
                }
            }
        }
    }
    CHECK(first + image[0] == 3 * TEAM && last == first && image[1] == 6 * TEAM);
}

/* The first thread to take the lock holds another, under whose name the others have posted. */
static void nested(void) {
    float *image = calloc(pixels, sizeof *image);
#pragma omp parallel
    {
        float *part = filled(pixels, 1);
        if (ME == 3) {
            usleep(200000);
#pragma omp critical(outer)
            CRITICAL CHECK(image[0] <= done), done++;
        } else {
#pragma omp critical(outer)
            done++;
        }
        add(image, part);
    }
    CHECK(image[0] == TEAM && done == TEAM);
}

/* An update of the thread's own memory could not be taken back. */
static void private_target(void) {
    static __thread long own;
    static long pair[2] = {1, 1};
#pragma omp parallel
    {
        add_word(&own, &pixels);
        CHECK(own == pixels);
        add_word(&pair[0], &pair[1]);
    }
    CHECK(pair[0] == 1 + TEAM);
}

APART static void add_by_fold(long *image, long *fold, const long *trace, long count) {
    CRITICAL {
        for (long i = 0; i < count; i++) fold[i] += 1;
        for (long i = 0; i < count; i++) image[i] += trace[i] / fold[i];
    }
}

/* It would divide by zero if it loaded a word without its own update. */
static void divided(void) {
    static long image[DEPTH], fold[DEPTH], trace[DEPTH];
    for (int i = 0; i < DEPTH; i++) trace[i] = 60;
#pragma omp parallel num_threads(3)
    add_by_fold(image, fold, trace, DEPTH);
    for (int i = 0; i < DEPTH; i++) CHECK(image[i] == 60 + 30 + 20);
}

APART static void count_both(long *pair) {
    CRITICAL pair[0]++, pair[1]++;
}

APART static void add_by_pair(long *image, const long *pair, const long *trace, long count) {
    CRITICAL {
        long first = pair[0];
        for (long i = 0; i < count; i++) image[i] += trace[i] / (1 + first - pair[1]);
    }
}

/* And here if another's section were applied between two of its loads, as the atomic load has that be. */
static void torn(void) {
    long count = 10 * pixels, *image = calloc(count, sizeof *image), *trace = calloc(count, sizeof *trace);
    static long pair[2];
    trace[count - 1] = 7;
#pragma omp parallel
    if (ME == 3) {
        add_by_pair(image, pair, trace, count);
    } else if (ME == 2) {
        long seen;
        usleep(10000);
        count_both(pair);
        PRAGMA(omp atomic read) seen = done;
    }
    CHECK(image[count - 1] == 7 && pair[1] == 1);
}

static void images_until_told(void) {
    float *image = calloc(pixels, sizeof *image);
    for (int round = 1, is_last = 0; !is_last; round++) {
        is_last = access("enough", F_OK) == 0;
#pragma omp parallel
        {
            float *part = filled(pixels, ME);
            add(image, part);
            free(part);
        }
        for (long i = 0; i < pixels; i++) CHECK(image[i] == round * sum_at(i, TEAM));
        if (round == 1) fputs("it has begun\n", stderr);
        usleep(10000);
    }
}

int main(int words, char **arguments) {
#define STORY(name) if (!strcmp(arguments[1], #name)) name(), puts("right")
    STORY(images); STORY(rows_and_a_misfit); STORY(crossed); STORY(tangled); STORY(endless); STORY(counted); STORY(swapped);
    STORY(nested); STORY(private_target); STORY(divided); STORY(torn); STORY(images_until_told);
}

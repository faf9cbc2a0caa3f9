/* The first use of an allocation. Each round has a new one. */
#include "trips.h"

enum { MB = 1 << 20, TABLE = MB, ROWS = 640, ROW = 400, PART = MB / 4 };

static void begin_counting(void) {
#pragma omp parallel
    use(NULL);
    lockclock_hops();
}

/* A block to which the earlier rounds' do not lead, not even by a stride. To get it is not counted. */
static void *allocate(long bytes) {
    static const int gaps[] = {1, 4, 2, 9, 3, 14, 6, 21};
    static int round;
    for (int gap = gaps[round++ % 8]; gap > 0; gap--) use(malloc(bytes));
    void *block = calloc(bytes, 1);
    return begin_counting(), block;
}

/* Each thread fills a megabyte of what main has allocated. */
static void first_touch(int round) {
    char *parts = allocate((omp_get_max_threads() + 32L) * MB);
#pragma omp parallel
    memset(parts + omp_get_thread_num() * (long)MB, 1, MB);
    use(parts);
}

/* Each fills one of every few short rows. */
static void interleaved(int round) {
    long threads = omp_get_max_threads();
    char *rows = allocate((threads + 32) * MB);
#pragma omp parallel
    for (long row = omp_get_thread_num(); row < ROWS * threads; row += threads) memset(rows + row * ROW, 1, ROW);
    use(rows);
}

/* main fills 4 MB, which is not counted, and all read that. */
static void first_read(int round) {
    int *table = allocate(TABLE * sizeof *table);
    for (int i = 0; i < TABLE; i++) table[i] = round + i;
    use(table), lockclock_hops();
#pragma omp parallel
    for (int i = 0; i < TABLE; i++) CHECK(table[i] == round + i);
}

/* The same, but each thread reads only its own megabyte. */
static void first_slab(int round) {
    long count = omp_get_max_threads() * (long)PART;
    int *table = allocate(count * sizeof *table);
    for (int i = 0; i < count; i++) table[i] = round + i;
    use(table), lockclock_hops();
#pragma omp parallel for
    for (int i = 0; i < count; i++) CHECK(table[i] == round + i);
}

/* Each thread fills a megabyte, which is not counted, and main reads all. */
static void first_gather(int round) {
    long count = omp_get_max_threads() * (long)PART;
    int *table = allocate(count * sizeof *table);
#pragma omp parallel for
    for (int i = 0; i < count; i++) table[i] = round + i;
    lockclock_hops();
    for (int i = 0; i < count; i++) CHECK(table[i] == round + i);
}

/* main alone fills 16 MB. */
static void mains_fill(int round) { use(memset(allocate(16 * MB), 1, 16 * MB)); }

int main(int count, char **words) {
    OFFER(first_touch);
    OFFER(interleaved);
    OFFER(first_read);
    OFFER(first_slab);
    OFFER(first_gather);
    OFFER(mains_fill);
}

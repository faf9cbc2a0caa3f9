/* Regions, and writes outside any lock. */
#include "check.h"
#include <sys/resource.h>

static void start_zeroed_at_one_address(void) {
    char name[32];
    sprintf(name, "own %d", rank);
    char *own = region(name, 3 * PAGE + 1);
    char **table = region("table", ranks * sizeof *table);
    EQUAL((uintptr_t)own % PAGE, 0);
    for (int i = 0; i <= 3 * PAGE; i++) EQUAL(own[i], 0);
    strcpy(own + PAGE - 2, name);
    table[rank] = own;
    BARRIER();
    for (int other = 0; other < ranks; other++) {
        sprintf(name, "own %d", other);
        /* The pointer is good before this rank has ever named that region. */
        OK(strcmp(table[other] + PAGE - 2, name));
        CHECK(region(name, 3 * PAGE + 1) == table[other]);
        CHECK(lockclock_alive(other));
    }
    CHECK(!lockclock_alive(-1) && !lockclock_alive(ranks));
    BARRIER();
}

static void refused(const char *name, size_t bytes, int error) {
    errno = 0;
    CHECK(!lockclock_region(name, bytes));
    EQUAL(errno, error);
}

static void bad_requests_harm_nothing(void) {
    int *first = region("first", ranks * sizeof *first);
    refused("first", ranks * sizeof *first + 1, EINVAL);
    refused("empty", 0, EINVAL);
    refused(NULL, 1, EINVAL);
    refused("large", (64ul << 30) + 1, ENOMEM);
    refused("absurd", SIZE_MAX, ENOMEM);
    BARRIER();
    int *second = region("large", ranks * sizeof *second);
    first[rank] = second[rank] = rank + 1;
    BARRIER();
    for (int other = 0; other < ranks; other++) EQUAL(first[other] + second[other], 2 * other + 2);
}

/* The ranks own alternate bytes, and take turns to change them with values that are often the same. */
static void bytes_interleave(void) {
    enum { BYTES = 3 * PAGE };
    unsigned char *bytes = region("bytes", BYTES);
    for (int round = 1; round <= 20; round++) {
        for (int i = (rank + round) % ranks; i < BYTES; i += ranks) bytes[i] = i * round / 7;
        BARRIER();
        for (int i = 0; i < BYTES; i++) EQUAL(bytes[i], (unsigned char)(i * round / 7));
        BARRIER();
    }
}

/* Rank 0 writes `size` pages strewn over 60 GB, and reads them back. The others read a sample. */
static void sparse_costs_what_is_touched(void) {
    size_t words = (60ul << 30) / sizeof(long), stride = words / size;
    long *space = region("space", words * sizeof(long));
    for (long i = 0; rank == 0 && i < size; i++) space[i * stride] = i + 1;
    for (long i = 0; rank == 0 && i < size; i++) EQUAL(space[i * stride], i + 1);
    BARRIER();
    for (long i = 0; rank > 0 && i < size; i += 17) EQUAL(space[i * stride], i + 1);
    struct rusage usage;
    OK(getrusage(RUSAGE_SELF, &usage));
    CHECK(usage.ru_maxrss * 1024 < size * 4 * PAGE + 64 * MEGABYTE);
}

static long cell(int owner, int step, long i) { return (owner * 1000003l + i) * step; }

static void rewrite(long *slab, long count, int step) {
    for (long i = 0; i < count; i++) slab[i] = cell(rank, step, i);
}

/* Each rank rewrites a slab until its pages are its own. Then a neighbour reads it, while the owner is in no
 * call at all: it waits for a file. Then the owner changes it under a lock, and exits before it is read. */
static void pages_of_one_writer_are_still_shared(void) {
    long count = 5 * MEGABYTE / sizeof(long);
    long *slabs = region("slabs", ranks * count * sizeof(long)), *own = slabs + rank * count;
    pthread_mutex_t *mutex = region("mutex", sizeof *mutex);
    int step = 0;
    for (int turn = 0; turn < 3; turn++) {
        for (int i = 0; i < 6; i++) {
            rewrite(own, count, ++step);
            BARRIER();
        }
        if (turn == 1) {
            OK(pthread_mutex_lock(mutex));
            if (rank == 0) own[count / 2] = -1;
            OK(pthread_mutex_unlock(mutex));
            BARRIER();
            EQUAL(slabs[count / 2], -1);
        } else if (rank == 1) {
            for (long i = 0; i < count; i++) EQUAL(slabs[i], cell(0, step, i));
            if (turn == 0) OK(fclose(fopen("read", "w")));
        } else if (rank == 0 && turn == 0) {
            while (unlink("read")) usleep(1000);
        }
        if (turn < 2) BARRIER();
    }
}

/* One section changes more than the channel to the node holds, many times over. */
static void a_section_may_be_large(void) {
    long count = 24 * MEGABYTE / sizeof(long);
    struct { pthread_mutex_t mutex; long step, writer, cells[]; } *all = region("all", (count + 8) * sizeof(long));
    OK(pthread_mutex_lock(&all->mutex));
    for (long i = 0; i < count; i++) EQUAL(all->cells[i], cell(all->writer, all->step, i));
    all->writer = rank;
    rewrite(all->cells, count, ++all->step);
    OK(pthread_mutex_unlock(&all->mutex));
}

MAIN(CASE(start_zeroed_at_one_address), CASE(bad_requests_harm_nothing), CASE(bytes_interleave),
     CASE(sparse_costs_what_is_touched), CASE(pages_of_one_writer_are_still_shared), CASE(a_section_may_be_large))

/* 256 mutexes guard fields of 1 to 16 bytes on one page, between unlocked fields that the ranks own. */
#include "check.h"

enum { LOCKS = 256, ROUNDS = 4 };

struct field {
    int start, length;
};

static struct field guarded[LOCKS], unlocked[LOCKS];

static void lay_out(void) {
    int next = 0;
    for (int k = 0; k < LOCKS; k++) {
        guarded[k] = (struct field){next, 1 + k % 16};
        unlocked[k] = (struct field){next + guarded[k].length, 1 + k % 13};
        next = unlocked[k].start + unlocked[k].length;
    }
    CHECK(next <= PAGE);
}

/* A field's bytes after `count` changes. They move at different speeds, so that some often stay the same. */
static unsigned char byte_of(long count, int i) { return count * (i + 1) / (1 + i % 3); }

static void verify(const unsigned char *page, struct field field, long count) {
    for (int i = 0; i < field.length; i++) EQUAL(page[field.start + i], byte_of(count, i));
}

static void advance(unsigned char *page, struct field field, long *count) {
    verify(page, field, (*count)++);
    for (int i = 0; i < field.length; i++) page[field.start + i] = byte_of(*count, i);
}

/* `size` sections in all. Each checks its field against a count that lies on another page. */
static void never_disturb_each_other(void) {
    unsigned char *page = region("page", PAGE);
    pthread_mutex_t *mutexes = region("mutexes", LOCKS * sizeof *mutexes);
    struct { long guarded[LOCKS], unlocked[LOCKS]; } *counts = region("counts", sizeof *counts);
    long each = (size + ranks * ROUNDS - 1) / (ranks * ROUNDS);
    uint64_t seed = rank;
    lay_out();
    for (int round = 1; round <= ROUNDS; round++) {
        for (long i = 0; i < each; i++) {
            int k = draw(&seed) % LOCKS, own = draw(&seed) % (LOCKS / ranks) * ranks + (rank + round) % ranks;
            OK(pthread_mutex_lock(&mutexes[k]));
            advance(page, guarded[k], &counts->guarded[k]);
            OK(pthread_mutex_unlock(&mutexes[k]));
            advance(page, unlocked[own], &counts->unlocked[own]);
        }
        BARRIER();
        long total = 0;
        for (int k = 0; k < LOCKS; k++) {
            verify(page, guarded[k], counts->guarded[k]);
            verify(page, unlocked[k], counts->unlocked[k]);
            total += counts->guarded[k] + counts->unlocked[k];
        }
        EQUAL(total, 2 * each * ranks * round);
        BARRIER();
    }
}

MAIN(CASE(never_disturb_each_other))

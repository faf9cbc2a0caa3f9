/* What the updates just before an OpenMP barrier work on. They commute, so a model may make them in any order. */
#include <string.h>
#include <unistd.h>

typedef struct {
    long sum, peak, tickets, arrivals, bins[4], slots[THREADS];
    double real;
    float single;
    unsigned bits;
} Totals;

/* Makes one thread's updates of one step, and gives a digest of that thread's own variables. */
typedef long Model(Totals *it, long me, int step);

static __thread long own;

/* The optimiser must not know where these point. */
__attribute__((noipa)) static long *hidden(long *pointer) { return pointer; }

static void expect_own(long digest, Model *model, long me, int step) {
    Totals totals = {0};
    long expected = 0;
    for (int earlier = 0; earlier <= step; earlier++) expected = model(&totals, me, earlier);
    REQUIRE(digest == expected, "step %d: thread %ld's own variables give %ld, not %ld", step, me, digest, expected);
}

static void expect_totals(const Totals *found, Model *model, int step) {
    Totals expected = {0};
    for (int earlier = 0; earlier <= step; earlier++)
        for (long thread = 0; thread < THREADS; thread++) model(&expected, thread, earlier);
    for (size_t i = 0; i < sizeof expected / sizeof(long); i++) {
        long ours, theirs;
        memcpy(&ours, (const long *)found + i, sizeof ours), memcpy(&theirs, (long *)&expected + i, sizeof theirs);
        REQUIRE(ours == theirs, "step %d: word %zu of the totals is %ld, not %ld", step, i, ours, theirs);
    }
}

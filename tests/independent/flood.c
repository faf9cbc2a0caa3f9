/* A client of ranks that writes and publishes much unlocked data, from its first moment on.
 *
 *     flood megabytes=288
 *
 * The data is a slab for each rank. In each wave every rank checks one slab and rewrites it whole, and all meet.
 * Then the slabs pass on by one rank, so none stays with one node. Every byte tells its place and its wave. It must be
 * of the last wave that was surely published, or of a later one whose writer died in it.
 *
 * Each rank says on its output that it began, and tells the barriers that it has passed through the length of a file,
 * so all need the same folder. U in the record means that it enters a barrier.
 */
#include "client.h"

enum { MOST = 128, WAVES_TOLD_APART = 128 };
static const uint64_t EACH_BYTE = 0x0101010101010101;

static uint64_t *slabs;
static uint8_t (*wishes)[MOST];
static long words;
static long last_met[MOST]; /* for the dead, the last barrier that they surely entered; else -1 */

static int writer(int slab, long wave) { return (slab + wave) % workers; }
static int slab_of(int rank, long wave) { return (rank + workers - wave % workers) % workers; }

/* No byte is zero or repeats a recent wave's, since a store of the value that is there cannot be found. */
static uint64_t value(int slab, long at, long wave) {
    return wave ? (mix(slab + 1, at) ^ wave % WAVES_TOLD_APART * EACH_BYTE) | 0x80 * EACH_BYTE : 0;
}

static int published(int rank, long wave) { return last_met[rank] < 0 || wave <= last_met[rank]; }

static uint64_t bytes_that_differ(uint64_t one, uint64_t other) {
    uint64_t bits = one ^ other, low = 0x7f * EACH_BYTE;
    return (((bits & low) + low) | bits) & ~low;
}

static void check(struct worker *me, int slab, long wave) {
    long sure = wave, unsure_words = 0;
    while (sure && !published(writer(slab, sure), sure)) sure--;
    for (long at = 0; at < words; at++) {
        uint64_t seen = slabs[slab * words + at], wrong = bytes_that_differ(seen, value(slab, at, sure));
        unsure_words += wrong != 0;
        for (long later = sure + 1; wrong && later <= wave; later++)
            if (later == last_met[writer(slab, later)] + 1) wrong &= bytes_that_differ(seen, value(slab, at, later));
        REQUIRE(me, !wrong, "%s word %ld of slab %d is %#lx after wave %ld, and was %#lx in wave %ld",
                sure == wave ? "publication" : "safety", at, slab, seen, wave, value(slab, at, sure), sure);
    }
    record(me, "K megabytes_checked %ld\n", words * sizeof *slabs >> 20);
    if (unsure_words) record(me, "K %s 1\n", unsure_words < words ? "slabs_half_published" : "slabs_in_doubt_kept");
}

static void mourn(long wave) {
    for (int rank = 0; rank < workers; rank++) {
        if (last_met[rank] >= 0 || lockclock_alive(rank)) continue;
        int passed = tally("passed", rank);
        last_met[rank] = length(passed) < wave ? wave - 1 : length(passed);
        close(passed);
    }
}

/* Returns whether there is to be another. */
static int make_wave(struct worker *me, long wave, int passed) {
    int slab = slab_of(me->index, wave);
    if (wave > 1) check(me, slab, wave - 1);
    for (long at = 0; at < words; at++) slabs[slab * words + at] = value(slab, at, wave);
    wishes[wave & 1][me->index] = wants_to_stop(me);
    record(me, "U\n");
    int died = meet(me, NULL, wave);
    notch(passed);
    if (died) mourn(wave);
    record(me, "C %ld\n", wave);
    return died || !memchr(wishes[wave & 1], 1, workers);
}

/* Each slab is audited by the living rank that would have had it next. */
static void audit(struct worker *me, long wave) {
    for (int slab = 0; slab < workers; slab++) {
        long next = wave + 1;
        while (last_met[writer(slab, next)] >= 0) next++;
        if (writer(slab, next) == me->index) check(me, slab, wave);
    }
    record(me, "K audits 1\nE\n");
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    if (workers > MOST) return fputs("too many ranks\n", stderr), 2;
    struct worker me = enrol(lockclock_rank());
    printf("rank %d began\n", me.index), fflush(stdout);
    words = (atol(setting("megabytes", "288")) << 20) / sizeof *slabs / workers;
    slabs = shared("slabs", workers * words * sizeof *slabs, 1);
    wishes = shared("wishes", 2 * sizeof *wishes, 0);
    memset(last_met, -1, sizeof last_met);
    long wave = 1;
    for (int passed = tally("passed", me.index); make_wave(&me, wave, passed);) wave++;
    audit(&me, wave);
}

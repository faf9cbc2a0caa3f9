/* Threads that write a block under locks, a part for each lock, and wipe it between two barriers in every round.
 *
 *     slates part=2002000 turns=3 ways=cfzma
 *
 * A wipe is `free` and `calloc` (c), `malloc` and a fill (f) or zeroes (z), `munmap` and `mmap` (m), or `MADV_DONTNEED` (a).
 * Nobody looks at the new block before taking a lock, so only that lock's grant could bring back what was wiped.
 */
#include "client.h"

enum { MOST = 64, PARTS = 3, DAB = 1000, MOST_DABS = 8 };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

static struct part {
    pthread_mutex_t lock;
    long dabs, places[MOST_DABS];
    uint8_t ground, ink;
} parts[PARTS];

static pthread_barrier_t barrier;
static uint8_t *slate, wishes[2][MOST];
static long part_bytes, turns;
static const char *ways;

static void wipe(long round) {
    static int is_mapped;
    size_t bytes = (PARTS + 1) * part_bytes;
    char way = ways[mix(1, round / 4) % strlen(ways)];
    uint8_t ground = way == 'f' ? round : 0;
    for (int at = 0; at < PARTS; at++) parts[at].ground = ground, parts[at].dabs = 0;
    if (BOASTFUL && round > 3) return;
    if (way == 'a' && is_mapped) return (void)madvise(slate, bytes, MADV_DONTNEED);
    if (is_mapped) munmap(slate, bytes);
    else free(slate);
    is_mapped = way == 'm' || way == 'a';
    if (is_mapped) slate = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    else slate = way == 'c' ? calloc(1, bytes) : malloc(bytes);
    if (way == 'f' || way == 'z') memset(slate, ground, bytes);
}

static int is_dabbed(const struct part *part, long at) {
    for (int dab = 0; dab < part->dabs; dab++)
        if (at >= part->places[dab] && at < part->places[dab] + DAB) return 1;
    return 0;
}

static void check(struct worker *me, const struct part *part, const uint8_t *bytes, long round) {
    for (long at = 0; at < part_bytes; at += DAB / 4) {
        uint8_t wanted = is_dabbed(part, at) ? part->ink : part->ground;
        REQUIRE(me, bytes[at] == wanted, "heap the byte at %p is %d in round %ld, and not %d", (void *)&bytes[at], bytes[at],
                round, wanted);
    }
}

static void take_turn(struct worker *me, long round) {
    struct part *part = &parts[draw(me, PARTS)];
    uint8_t *bytes = slate + (part - parts) * part_bytes;
    acquire(me, &part->lock);
    if (draw(me, 4)) check(me, part, bytes, round);
    if (part->dabs == MOST_DABS || draw(me, 2)) {
        memset(bytes, part->ground = draw(me, 4) ? round : 0, part_bytes);
        part->dabs = 0;
    } else {
        memset(bytes + (part->places[part->dabs++] = draw(me, part_bytes - DAB)), part->ink = ~round, DAB);
    }
    release(me, &part->lock);
}

static void *work(void *index) {
    struct worker me = enrol((intptr_t)index);
    long round = 0;
    do {
        if (me.index == ++round % workers) wipe(round);
        meet(&me, &barrier, -round);
        for (int turn = 0; turn < turns; turn++) take_turn(&me, round);
        wishes[round % 2][me.index] = tick(&me);
        meet(&me, &barrier, round);
    } while (!memchr(wishes[round % 2], 1, workers));
    record(&me, "K slates_wiped %ld\nK audits 1\nE\n", me.index ? 0 : round);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[MOST];
    (void)count, configure(arguments);
    part_bytes = atol(setting("part", "2002000")), turns = atol(setting("turns", "3")), ways = setting("ways", "cfzma");
    if (workers > MOST || part_bytes <= DAB) return fputs("the slates do not fit\n", stderr), 2;
    pthread_barrier_init(&barrier, NULL, workers);
    for (intptr_t index = 1; index < workers; index++)
        if (pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
}

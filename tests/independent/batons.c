/* Threads that fill buffers outside any lock, and hand them over under plain mutexes. Nothing else publishes.
 *
 *     batons words=3000 shelves=3
 *
 * Each thread always holds one baton, and swaps it for the one on a shelf. It checks what it got, rewrites it, or passes
 * it on unseen. Batons lie side by side, so several machines write each page. They have few labels, so old words come back.
 * Small ones arrive even under `entry`, so only large ones show that a mutex passes them on.
 */
#include "client.h"

enum { MOST = 64, LABELS = 4 };

struct baton {
    uint64_t *words, label;
};

static struct shelf {
    _Alignas(PAGE) pthread_mutex_t lock;
    struct baton baton;
} shelves[MOST];

static pthread_mutex_t outer;
static uint64_t *buffers;
static long words, shelf_count;

static uint64_t word(struct baton baton, long at) { return baton.label * mix(1, baton.words - buffers + at); }

static void check(struct worker *me, struct baton baton) {
    for (long at = 0; at < words; at++)
        REQUIRE(me, baton.words[at] == word(baton, at), "plain-mutex the word at %p is %#lx, not %#lx of label %lu",
                (void *)&baton.words[at], baton.words[at], word(baton, at), baton.label);
}

static struct baton swap(struct worker *me, struct baton given) {
    struct shelf *shelf = &shelves[draw(me, 2) ? me->index % shelf_count : draw(me, shelf_count)];
    int nests = !draw(me, 8);
    if (nests) acquire(me, &outer);
    if (draw(me, 4) || pthread_mutex_trylock(&shelf->lock)) acquire(me, &shelf->lock);
    struct baton taken = shelf->baton;
    shelf->baton = given;
    if (!draw(me, 4)) check(me, taken);
    release(me, &shelf->lock);
    if (nests) release(me, &outer);
    return taken;
}

static void *work(void *index) {
    struct worker me = enrol((intptr_t)index);
    struct baton held = {buffers + (shelf_count + me.index) * words, 0};
    long swaps = 0;
    for (; !tick(&me); swaps++) {
        if (draw(&me, 2)) check(&me, held);
        if (draw(&me, 2)) {
            held.label = draw(&me, LABELS);
            for (long at = 0; at < words; at++) held.words[at] = word(held, at);
        }
        held = swap(&me, held);
    }
    check(&me, held);
    record(&me, "K batons_swapped %ld\nK audits 1\nE\n", swaps);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[MOST];
    (void)count, configure(arguments);
    words = atol(setting("words", "3000")), shelf_count = atol(setting("shelves", "3"));
    if (workers > MOST || shelf_count > MOST) return fputs("the batons do not fit\n", stderr), 2;
    buffers = shared("buffers", (shelf_count + workers) * words * sizeof *buffers, 0);
    for (int at = 0; at < shelf_count; at++) shelves[at].baton.words = buffers + at * words;
    for (intptr_t index = 1; index < workers; index++)
        if (pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
}

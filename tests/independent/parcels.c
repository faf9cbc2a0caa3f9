/* A threads client that keeps the heap and a condition variable busy, and replaces each thread that dies.
 *
 *     parcels hoard=0 sent=0 largest=40000
 *
 * A parcel is a block whose every word follows from its label, so one that is dealt twice, or shows an earlier
 * owner's bytes, is noticed. Threads swap parcels on shelves under locks, keep some to themselves, and send others
 * through a queue. With `hoard` they also rewrite a block barrier after barrier, and then free it. Then all that
 * others will read is written under a lock. One parcel in 16 has up to `largest` words. With `sent`, those that are
 * filled unlocked for the queue have so many. If no others have, a sender's lie end to end, and share pages.
 */
#include "client.h"

enum { SHELVES = 24, KEPT = 4, QUEUE = 4, HOARD_WORDS = 8 * PAGE / 8, HOARD_BARRIERS = 6, POLL_US = 50000 };

struct parcel {
    uint64_t *words, label;
    long count;
};

static struct shelf {
    pthread_mutex_t lock;
    struct parcel parcel;
} shelves[SHELVES];

static struct {
    pthread_mutex_t lock;
    pthread_cond_t changed;
    long sent, taken;
    int closed;
    struct parcel parcels[QUEUE];
} queue;

static int hoards, largest, sent_words;

static void fill(struct worker *me, struct parcel *parcel) {
    parcel->label = mix(me->id, ++me->random);
    for (long at = 0; at < parcel->count; at++) parcel->words[at] = mix(parcel->label, at);
}

static struct parcel pack_words(struct worker *me, int words) {
    int zeroed = draw(me, 2), count = words ? words : 1 + draw(me, draw(me, 16) ? 4 << draw(me, 9) : largest);
    struct parcel parcel = {zeroed ? calloc(count, 8) : malloc(count * 8), 0, count};
    REQUIRE(me, parcel.words, "heap no memory for %d words", count);
    for (long at = 0; zeroed && at < count; at++)
        REQUIRE(me, !parcel.words[at], "heap word %ld of calloc's %p is not zero", at, (void *)parcel.words);
    fill(me, &parcel);
    return parcel;
}

static struct parcel pack(struct worker *me) { return pack_words(me, 0); }

static void unpack(struct worker *me, struct parcel parcel, const char *promise) {
    for (long at = 0; at < parcel.count; at++)
        REQUIRE(me, parcel.words[at] == mix(parcel.label, at), "%s word %ld of %ld at %p is %#lx, not %#lx", promise,
                at, parcel.count, (void *)parcel.words, parcel.words[at], mix(parcel.label, at));
    free(parcel.words);
}

static void swap(struct worker *me) {
    struct shelf *shelf = &shelves[draw(me, SHELVES)];
    int inside = draw(me, 2);
    acquire(me, &shelf->lock);
    struct parcel old = shelf->parcel;
    if (inside) unpack(me, old, "2");
    shelf->parcel = pack(me);
    release(me, &shelf->lock);
    if (!inside) unpack(me, old, "after-unlock");
}

/* Even threads send and odd ones take. Parcels are filled and read unlocked. Returns whether the queue is open. */
static int post(struct worker *me, int closing) {
    int sends = me->index % 2 == 0;
    struct parcel parcel = sends && !hoards ? pack_words(me, sent_words) : (struct parcel){0};
    acquire(me, &queue.lock);
    queue.closed |= closing;
    while (!queue.closed && queue.sent - queue.taken == (sends ? QUEUE : 0))
        REQUIRE(me, !pthread_cond_wait(&queue.changed, &queue.lock), "5 a condition wait gave an error");
    int open = !queue.closed;
    if (open && sends) queue.parcels[queue.sent++ % QUEUE] = hoards ? pack(me) : parcel;
    if (open && !sends) parcel = queue.parcels[queue.taken++ % QUEUE];
    pthread_cond_broadcast(&queue.changed);
    release(me, &queue.lock);
    if (!sends) unpack(me, parcel, "publication");
    return open;
}

static void hoard(struct worker *me) {
    pthread_barrier_t *alone = malloc(sizeof *alone);
    struct parcel parcel = {malloc(HOARD_WORDS * 8), 0, HOARD_WORDS};
    pthread_barrier_init(alone, NULL, 1);
    for (int turn = 0; turn < HOARD_BARRIERS; turn++) fill(me, &parcel), pthread_barrier_wait(alone);
    unpack(me, parcel, "heap");
    pthread_barrier_destroy(alone), free(alone);
}

static void *thread(void *index) {
    struct worker me = enrol((intptr_t)index);
    struct parcel kept[KEPT] = {0};
    while (post(&me, tick(&me))) {
        struct parcel *own = &kept[draw(&me, KEPT)];
        unpack(&me, *own, "heap"), *own = pack(&me);
        swap(&me), swap(&me);
        if (hoards && !draw(&me, 8)) hoard(&me);
        record(&me, "K parcels 4\n");
    }
    record(&me, "E\n");
    return NULL;
}

static void keep_threads_going(struct worker *me) {
    pthread_t threads[workers];
    for (int i = 0; i < workers; i++) threads[i] = start(me, thread, i);
    for (int left = workers; left; usleep(POLL_US))
        for (int i = 0; i < workers; i++) {
            int result = threads[i] ? pthread_tryjoin_np(threads[i], NULL) : EBUSY;
            if (result == EOWNERDEAD) record(me, "K workers_ended_early 1\n"), threads[i] = start(me, thread, i);
            else if (result != EBUSY) threads[i] = 0, left--;
        }
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    hoards = atoi(setting("hoard", "0")), largest = atoi(setting("largest", "40000"));
    sent_words = atoi(setting("sent", "0"));
    struct worker me = enrol(workers);
    keep_threads_going(&me);
    for (int at = 0; at < SHELVES; at++) unpack(&me, shelves[at].parcel, "1");
    while (queue.taken < queue.sent) unpack(&me, queue.parcels[queue.taken++ % QUEUE], "publication");
    record(&me, "K audits 1\nE\n");
}

/* Threads that change images of a megabyte under locks: whole, in part or in one stripe, nested, and around waits.
 *
 *     stacks stripes=1000 stripe=1001 weave=1000 images=3 turns=12 nest_odds=2 waits=0 posts=0 annex=0 renewed=0
 *
 * What a section does follows from its image's clock, so whoever holds the lock knows every byte. The images lie in lanes that
 * alternate every `weave` stripes. One more lane has the threads' own stripes, which they write under any lock or none.
 * After `turns` sections each, all meet and read everything without a lock. With `annex`, sections also free and
 * allocate blocks of up to so many bytes, and with `posts` they publish halfway.
 * With `renewed`, the lanes are new after each meeting, since pages on which sections have nested are treated otherwise.
 * Compiled with -fopenmp, it uses `critical` and OpenMP's locks.
 */
#include "client.h"
#include <semaphore.h>

enum { MOST = 64, MOST_IMAGES = 4, MOST_STRIPES = 8192, VERSIONS = 4, PATIENCE_NS = 2000000 };
enum change { WHOLE, WHOLE_AGAIN, HALF, EVERY_THIRD, ONE_STRIPE, ANOTHER_STRIPE, NOTHING, CHANGES };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

static struct image {
    pthread_mutex_t lock;
    pthread_cond_t changed;
    long clock, annex_bytes, annex_label;
    uint8_t *annex;
} images[MOST_IMAGES];

struct stacker {
    struct worker worker;
    long clocks[MOST_IMAGES], sections[MOST_IMAGES];
    uint8_t versions[MOST_IMAGES + 1][MOST_STRIPES]; /* the last lane is that of the threads' own */
};

static long stripes, stripe_bytes, weave, image_count, turns, nest_odds, waits, posts, largest_annex, renewed;
static long sections[MOST][MOST_IMAGES];
static uint8_t *block, *lanes, wishes[MOST];
static pthread_barrier_t barrier;
static sem_t unheeded;

#ifdef _OPENMP
#include <omp.h>
void GOMP_critical_start(void), GOMP_critical_end(void);
static omp_lock_t locks[MOST_IMAGES];

static void lock(struct stacker *me, int image) { (void)me, image ? omp_set_lock(&locks[image]) : GOMP_critical_start(); }
static void unlock(struct stacker *me, int image) { (void)me, image ? omp_unset_lock(&locks[image]) : GOMP_critical_end(); }
static void meet_all(struct stacker *me, long number) {
    (void)me, (void)number;
#pragma omp barrier
}
#else
static void lock(struct stacker *me, int image) { acquire(&me->worker, &images[image].lock); }
static void unlock(struct stacker *me, int image) { release(&me->worker, &images[image].lock); }
static void meet_all(struct stacker *me, long number) { meet(&me->worker, &barrier, number); }
#endif

static uint8_t *place(int lane, long stripe) {
    return lanes + ((stripe / weave * (image_count + 1) + lane) * weave + stripe % weave) * stripe_bytes;
}

/* Some bytes are the same in two versions, so diffs are ragged. */
static uint8_t byte(long version, long at) { return version * (at % 251); }

static void fill(uint8_t *bytes, long count, long version) {
    for (long at = 0; at < count; at++) bytes[at] = byte(version, at);
}

static void compare(struct stacker *me, const char *what, const uint8_t *bytes, long count, long version) {
    for (long at = 0; at < count; at++)
        REQUIRE(&me->worker, bytes[at] == byte(version, at), "%s: the byte at %p is %d, not %d of version %ld", what,
                (void *)&bytes[at], bytes[at], byte(version, at), version);
}

static void check(struct stacker *me, const char *what, int lane, long first, long stride) {
    for (long at = first; at < stripes; at += stride) compare(me, what, place(lane, at), stripe_bytes, me->versions[lane][at]);
}

static int touches(int image, long clock, long stripe) {
    long chosen = mix(image + 20, clock) % stripes;
    switch (mix(image + 10, clock) % CHANGES) {
    case HALF: return (stripe + chosen) % stripes < stripes / 2;
    case EVERY_THIRD: return (stripe / 13 + chosen) % 3 == 0;
    case ONE_STRIPE:
    case ANOTHER_STRIPE: return stripe == chosen;
    case NOTHING: return 0;
    default: return 1;
    }
}

static void advance(struct stacker *me, int image, int stores) {
    long clock = ++me->clocks[image];
    for (long at = 0; at < stripes; at++) {
        if (!touches(image, clock, at)) continue;
        me->versions[image][at] = mix(clock, at / 40) % VERSIONS;
        if (stores && !(BOASTFUL && clock > 20)) fill(place(image, at), stripe_bytes, me->versions[image][at]);
    }
}

static void catch_up(struct stacker *me, int image) {
    REQUIRE(&me->worker, images[image].clock >= me->clocks[image], "2 the clock of image %d went back", image);
    while (me->clocks[image] < images[image].clock) advance(me, image, 0);
}

static void replace_annex(struct stacker *me, struct image *image) {
    compare(me, "2 an annex", image->annex, image->annex_bytes, image->annex_label);
    if (draw(&me->worker, 2)) {
        free(image->annex);
        image->annex_bytes = 1 + draw(&me->worker, largest_annex);
        int zeroed = draw(&me->worker, 2);
        image->annex = zeroed ? calloc(1, image->annex_bytes) : malloc(image->annex_bytes);
        if (zeroed) compare(me, "heap a new annex", image->annex, image->annex_bytes, 0);
    }
    fill(image->annex, image->annex_bytes, image->annex_label = draw(&me->worker, VERSIONS));
}

/* Some sections overwrite what they have not read. */
static void stack(struct stacker *me, int image) {
    catch_up(me, image);
    if (draw(&me->worker, 3)) check(me, "2 an image", image, draw(&me->worker, 2), draw(&me->worker, 2) ? 1 : 97);
    advance(me, image, 1);
    images[image].clock++, me->sections[image]++;
    if (largest_annex && !draw(&me->worker, 3)) replace_annex(me, &images[image]);
    if (!draw(&me->worker, 8)) check(me, "2 its holder's image", image, 0, 1);
}

static int own_version(long stripe, long round) { return mix(round, stripe / 100) % VERSIONS; }

static void scribble(struct stacker *me, long round, int odds) {
    if (draw(&me->worker, odds)) return;
    check(me, "neighbours a thread's own stripe", image_count, me->worker.index, workers);
    for (long at = me->worker.index; at < stripes; at += workers)
        fill(place(image_count, at), stripe_bytes, me->versions[image_count][at] = own_version(at, round));
}

static void wait_briefly(struct image *image) {
    long until = microseconds(CLOCK_REALTIME) * 1000 + PATIENCE_NS;
    pthread_cond_signal(&image->changed);
    pthread_cond_timedwait(&image->changed, &image->lock, &(struct timespec){until / 1000000000, until % 1000000000});
}

static void take_turn(struct stacker *me) {
    int outer = draw(&me->worker, image_count), inner = draw(&me->worker, image_count);
    scribble(me, draw(&me->worker, 100), 4);
    lock(me, outer), stack(me, outer);
    scribble(me, draw(&me->worker, 100), 8);
    if (outer < waits && !draw(&me->worker, 3)) wait_briefly(&images[outer]), stack(me, outer);
    if (posts && !draw(&me->worker, 4)) sem_post(&unheeded), stack(me, outer);
    if (inner > outer && !draw(&me->worker, nest_odds)) {
        lock(me, inner), stack(me, inner);
        if (draw(&me->worker, 2)) stack(me, outer);
        int kept = draw(&me->worker, 2) ? outer : inner;
        unlock(me, outer + inner - kept), outer = kept;
        if (draw(&me->worker, 2)) stack(me, kept);
    }
    unlock(me, outer);
}

static void audit(struct stacker *me, long round) {
    for (int image = 0; image < image_count; image++) {
        long made = 0;
        for (int index = 0; index < workers; index++) made += sections[index][image];
        REQUIRE(&me->worker, images[image].clock == made, "4 image %d shows %ld of %ld changes", image,
                images[image].clock, made);
        catch_up(me, image);
        if (!draw(&me->worker, 4)) check(me, "4 an image", image, 0, 1);
    }
    for (long at = 0; at < stripes; at++) me->versions[image_count][at] = own_version(at, round);
    if (!draw(&me->worker, 4)) check(me, "publication a thread's own stripe", image_count, 0, 1);
}

static void replace_lanes(void) {
    free(block);
    block = calloc(1, (stripes + weave) * (image_count + 1) * stripe_bytes + PAGE);
    lanes = block + -(uintptr_t)block % PAGE;
}

static void renew(struct stacker *me, long round) {
    if (me->worker.index == round % workers) replace_lanes();
    memset(me->versions, 0, sizeof me->versions);
    meet_all(me, -round);
}

static void *work(void *index) {
    struct stacker me = {.worker = enrol((intptr_t)index)};
    int stops = 0;
    for (long round = 1; !stops; round++) {
        for (int turn = 0; turn < turns && !tick(&me.worker); turn++) take_turn(&me);
        scribble(&me, round, 1);
        memcpy(sections[me.worker.index], me.sections, sizeof me.sections);
        wishes[me.worker.index] = me.worker.stopping;
        meet_all(&me, round);
        audit(&me, round);
        stops = memchr(wishes, 1, workers) != NULL;
        meet_all(&me, -round);
        if (renewed && !stops) renew(&me, round);
    }
    for (int image = 0; image < image_count; image++) {
        check(&me, "4 an image", image, 0, 1);
        record(&me.worker, "K images_changed %ld\n", me.sections[image]);
    }
    record(&me.worker, "K audits 1\nE\n");
    return NULL;
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    stripes = atol(setting("stripes", "1000")), stripe_bytes = atol(setting("stripe", "1001"));
    weave = atol(setting("weave", "1000")), image_count = atol(setting("images", "3")), turns = atol(setting("turns", "12"));
    waits = atol(setting("waits", "0")), posts = atol(setting("posts", "0")), largest_annex = atol(setting("annex", "0"));
    nest_odds = atol(setting("nest_odds", "2")), renewed = atol(setting("renewed", "0"));
    if (workers > MOST || image_count > MOST_IMAGES || stripes > MOST_STRIPES) return fputs("the images do not fit\n", stderr), 2;
    replace_lanes();
    pthread_barrier_init(&barrier, NULL, workers), sem_init(&unheeded, 0, 0);
#ifdef _OPENMP
    for (int image = 0; image < image_count; image++) omp_init_lock(&locks[image]);
#pragma omp parallel num_threads(workers)
    work((void *)(intptr_t)omp_get_thread_num());
#else
    pthread_t threads[MOST];
    for (intptr_t index = 1; index < workers; index++)
        if (pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
#endif
}

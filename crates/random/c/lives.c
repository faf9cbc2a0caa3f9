/* Memory that begins one new life after another. Each thread soils blocks and its stack under any locks, leaves blocks for
   others to free unread, and has others fill memory that it has not initialised, mostly with zeroes. No mutex has a
   condition variable, and each byte is read only under the mutex under which it was stored, or by its own thread. */
#define _GNU_SOURCE
#include "choices.h"
#include "pattern.h"
#include <pthread.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { DIARIES = 3, KEEPSAKES = 4, LOCAL_BYTES = 6000 };
enum { EMPTY, GARBAGE, TO_FILL, TO_PASS_ON, TO_REPLY, DONE };

/* What one thread wants of another. */
typedef struct {
    int state, is_zeroed, next_desk;
    uint8_t *bytes;
    size_t size;
    unsigned version;
} Errand;

typedef struct {
    pthread_mutex_t mutex;
    Errand errands[THREADS];
} Desk;

typedef struct {
    int number;
    uint64_t random;
    pthread_mutex_t outer, diaries[DIARIES];
    bool holds_outer;
    Errand keepsakes[KEEPSAKES];
} Thread;

static Desk *desks[THREADS];
static pthread_mutex_t tally = PTHREAD_MUTEX_INITIALIZER;
static int finished;
static pthread_barrier_t barrier;
static const size_t sizes[] = {SIZES};

static unsigned below(Thread *me, unsigned limit) {
    me->random = me->random * 6364136223846793005u + 1442695040888963407u;
    return (me->random >> 33) % limit;
}

static bool percent(Thread *me, unsigned chance) { return below(me, 100) < chance; }
static size_t any_size(Thread *me) { return sizes[below(me, sizeof sizes / sizeof *sizes)]; }
static uint8_t byte_at(size_t at, unsigned version) { return version && at % 8 == version % 8 ? at / 8 + version : 0; }

static void fill(const Errand *errand) {
    for (size_t at = 0; at < errand->size; at++) ((volatile uint8_t *)errand->bytes)[at] = byte_at(at, errand->version);
}

static void check(const Errand *errand, unsigned version, const char *what) {
    for (size_t at = 0; at < errand->size; at++)
        REQUIRE(errand->bytes[at] == byte_at(at, version), "%s of %zu bytes at %p has %#x at offset %zu, and not %#x", what,
                errand->size, errand->bytes, errand->bytes[at], at, byte_at(at, version));
}

__attribute__((noinline)) static void soil(uint8_t *bytes, size_t size, uint8_t value) {
    memset(bytes, value | 0x80, size);
    __asm__ volatile("" : : "r"(bytes) : "memory");
}

__attribute__((noinline)) static void soil_stack(uint8_t value) {
    uint8_t frame[2 * LOCAL_BYTES];
    soil(frame, sizeof frame, value);
}

/* Takes a mutex that no other thread uses, or none. */
static pthread_mutex_t *enter_diary(Thread *me) {
    pthread_mutex_t *diary = percent(me, 70) ? &me->diaries[below(me, DIARIES)] : NULL;
    if (diary) pthread_mutex_lock(diary);
    return diary;
}

static void leave_diary(pthread_mutex_t *diary) {
    if (diary) pthread_mutex_unlock(diary);
}

/* Does what others have asked at this thread's desk. */
static void serve(Thread *me) {
    Desk *desk = desks[me->number];
    Errand taken[THREADS];
    pthread_mutex_lock(&desk->mutex);
    for (int client = 0; client < THREADS; client++) {
        Errand *errand = &desk->errands[client];
        taken[client] = *errand;
        if (errand->state == EMPTY || errand->state == DONE) continue;
        if (errand->state == TO_FILL && errand->is_zeroed) check(errand, 0, "zeroed memory");
        if (errand->state == TO_REPLY) errand->bytes = malloc(errand->size);
        if (errand->state == TO_REPLY || errand->state == TO_FILL) fill(errand);
        errand->state = DONE;
    }
    pthread_mutex_unlock(&desk->mutex);
    for (int client = 0; client < THREADS; client++) {
        Errand errand = taken[client];
        if (errand.state == GARBAGE) free(errand.bytes);
        if (errand.state != TO_PASS_ON) continue;
        errand.state = TO_FILL;
        pthread_mutex_lock(&desks[errand.next_desk]->mutex);
        desks[errand.next_desk]->errands[client] = errand;
        pthread_mutex_unlock(&desks[errand.next_desk]->mutex);
    }
}

/* Waits until an errand is done, checks what it has brought, and gives that. */
static uint8_t *await(Thread *me, Desk *desk, const char *what) {
    for (Errand *errand = &desk->errands[me->number];; serve(me), usleep(200)) {
        pthread_mutex_lock(&desk->mutex);
        Errand seen = *errand;
        if (seen.state == DONE && what) check(errand, errand->version, what);
        if (seen.state == DONE) errand->state = EMPTY;
        pthread_mutex_unlock(&desk->mutex);
        if (seen.state == DONE) return seen.bytes;
    }
}

/* If the errand is to fill no memory, it gets a block that is allocated within the desk's section. */
static uint8_t *ask(Thread *me, Errand errand, const char *what) {
    int server = (me->number + 1 + below(me, THREADS - 1)) % THREADS;
    errand.version = 1 + below(me, 200), errand.next_desk = below(me, THREADS);
    bool is_passed_on = errand.state == TO_FILL && errand.next_desk != server && percent(me, 30);
    pthread_mutex_lock(&desks[server]->mutex);
    if (errand.state == TO_FILL && !errand.bytes) errand.bytes = malloc(errand.size);
    if (is_passed_on) errand.state = TO_PASS_ON;
    desks[server]->errands[me->number] = errand;
    pthread_mutex_unlock(&desks[server]->mutex);
    if (is_passed_on) await(me, desks[server], NULL);
    return await(me, desks[is_passed_on ? errand.next_desk : server], what);
}

static void get_rid_of(Thread *me, uint8_t *block) {
    if (percent(me, GARBAGE_PERCENT)) ask(me, (Errand){.state = GARBAGE, .bytes = block}, NULL);
    else free(block);
}

/* Many sections take the block's stamps far ahead of the time of the thread that frees it. */
static void soil_block(Thread *me) {
    size_t size = any_size(me);
    uint8_t *block = malloc(size);
    soil(block, size, below(me, 128));
    for (unsigned left = percent(me, 20) ? 30 : below(me, 2); left; left--) {
        pthread_mutex_t *diary = enter_diary(me);
        soil(block, size < 3000 ? size : 3000, left);
        leave_diary(diary);
    }
    get_rid_of(me, block);
}

__attribute__((noinline)) static void have_local_array_filled(Thread *me) {
    uint8_t local[LOCAL_BYTES];
    ask(me, (Errand){.state = TO_FILL, .bytes = local, .size = sizeof local}, "a local array");
}

/* The zeroes of `calloc` and `mmap` count as written under the locks that are then held, so there are none. */
static void have_zeroes_filled(Thread *me) {
    Errand errand = {.state = TO_FILL, .is_zeroed = true, .size = any_size(me)};
    if (percent(me, 50)) {
        errand.bytes = calloc(1, errand.size);
        get_rid_of(me, ask(me, errand, "a block from calloc"));
    } else {
        errand.bytes = mmap(NULL, errand.size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        munmap(ask(me, errand, "a mapping"), errand.size);
    }
}

static void replace_keepsake(Thread *me) {
    Errand *keepsake = &me->keepsakes[below(me, KEEPSAKES)];
    check(keepsake, keepsake->version, "a thread's own block");
    free(keepsake->bytes);
    *keepsake = (Errand){.size = any_size(me), .version = 1 + below(me, 200)};
    keepsake->bytes = malloc(keepsake->size);
    fill(keepsake);
}

static void step(Thread *me) {
    if (percent(me, me->holds_outer ? 15 : OUTER_PERCENT)) {
        me->holds_outer = !me->holds_outer;
        (me->holds_outer ? pthread_mutex_lock : pthread_mutex_unlock)(&me->outer);
    }
    Errand errand = {.state = TO_FILL, .size = any_size(me)};
    pthread_mutex_t *diary;
    switch (below(me, 8)) {
    case 0:
    case 1: return soil_block(me);
    case 2: return replace_keepsake(me);
    case 3: return get_rid_of(me, ask(me, (Errand){.state = TO_REPLY, .size = errand.size}, "a reply"));
    case 4: return me->holds_outer ? (void)0 : have_zeroes_filled(me);
    case 5:
    case 6:
        // Only `main`'s stack is shared with all.
        if (me->number == 0) {
            diary = enter_diary(me);
            if (percent(me, 70)) soil_stack(below(me, 128));
            leave_diary(diary);
            return have_local_array_filled(me);
        }
        // fallthrough
    default:
        if (percent(me, 50)) errand.bytes = malloc(errand.size);
        return get_rid_of(me, ask(me, errand, "a block from malloc"));
    }
}

static int add_to_tally(int more) {
    pthread_mutex_lock(&tally);
    int sum = finished += more;
    pthread_mutex_unlock(&tally);
    return sum;
}

static void *live(void *number) {
    Thread *me = calloc(1, sizeof *me);
    me->number = (intptr_t)number, me->random = SEED + me->number * 7919;
    for (int era = 1; era <= ERAS; era++) {
        for (int left = STEPS; left; left--) step(me);
        if (me->holds_outer) pthread_mutex_unlock(&me->outer), me->holds_outer = false;
        for (int sum = add_to_tally(1); sum < era * THREADS; sum = add_to_tally(0)) serve(me), usleep(1000);
        if (percent(me, 30)) hasten_discards();
        pthread_barrier_wait(&barrier);
        for (int i = 0; i < KEEPSAKES; i++) check(&me->keepsakes[i], me->keepsakes[i].version, "a thread's own block");
    }
    return NULL;
}

int main(void) {
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (int i = 0; i < THREADS; i++) desks[i] = calloc(1, sizeof(Desk));
    for (intptr_t i = 1; i < THREADS; i++) pthread_create(&threads[i], NULL, live, (void *)i);
    live(0);
    for (int i = 1; i < THREADS; i++) pthread_join(threads[i], NULL);
    puts("right");
}

/* A plain POSIX threads program that plays a script. Each line is a thread's number, a verb, and up to four numbers.
   Every thread plays its own lines in order. `main` is thread 0. */
#define _GNU_SOURCE
#include "pattern.h"
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { MOST = 1024, MOST_LINES = 1 << 17, SMALL_ARENA = 1 << 20, LARGE_ARENA = 64 << 20 };
enum { GLOBALS, LIBRARY, STACK, HEAP, MAPPING, ARENAS };
enum { POLLED, SIGNALLED, PROMPTED };             /* how a thread waits for its turn at a lock */
enum { MALLOC, CALLOC, REALLOC, MALLOC_FIRST };   /* how a block is replaced */
enum { SEMAPHORE, READ_MODIFY_WRITE, STORE_LOAD }; /* how a channel is used */

typedef struct {
    void (*verb)(long, long, long, long);
    int thread, a, b, c, d;
} Line;

typedef struct {
    pthread_mutex_t mutex;
    pthread_cond_t changed;
    int turn;
} Lock;

static Line *lines;
static uint8_t *arenas[ARENAS];
static Pattern patterns[MOST];
static Lock *locks[MOST];
static pthread_barrier_t barriers[MOST];
static pthread_t threads[MOST];
static sem_t semaphores[MOST];
static atomic_int flags[MOST];

/* These two belong to their field, and are read and written by the same rules as its bytes. */
static uint8_t *fields[MOST];
static int additions[MOST];

static __thread int line_number, prompter;

#define EXPECT(condition) REQUIRE(condition, "line %d of the script: %s", line_number, #condition)
#define VERB(name, a, b, c, d) static void play_##name(long a, long b, long c, long d)

/* ---- Setting up ---- */

VERB(pattern, field, style, pace, _) { patterns[field] = (Pattern){field * 7919, style, pace}; }
VERB(place, field, arena, offset, _) { fields[field] = arenas[arena] + offset; }
VERB(allocate, field, length, _, __) { fields[field] = calloc(1, length); }
VERB(scratch, arena, _, __, ___) { mark_scratch(arenas[arena], arena < HEAP ? SMALL_ARENA : LARGE_ARENA); }
VERB(team, barrier, size, _, __) { EXPECT(!pthread_barrier_init(&barriers[barrier], NULL, size)); }

VERB(mutex, lock, arena, offset, _) {
    locks[lock] = (Lock *)(arenas[arena] + offset);
    *locks[lock] = (Lock){PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, 0};
}

/* ---- Memory ---- */

VERB(read, field, version, from, to) { EXPECT(holds(fields[field], from, to, patterns[field], version)); }
VERB(write, field, version, length, _) { store(fields[field], 0, length, patterns[field], version); }

VERB(change, field, version, length, _) {
    store_changes(fields[field], 0, length, patterns[field], version - 1, version);
}

/* A section that comes in no set order. The field has had `writes` other writes, and at least `least` additions. */
VERB(add, field, writes, length, least) {
    EXPECT(additions[field] >= least);
    long version = writes + additions[field]++;
    play_read(field, version, 0, length);
    play_write(field, version + 1, length, 0);
}

/* The field gets another block, of which the script then writes all, or checks what should be there already. */
VERB(replace, field, how, length, _) {
    uint8_t *old = fields[field];
    if (how == MALLOC || how == CALLOC) free(old);
    if (length > 100000 && length % 2) hasten_discards();
    fields[field] = how == REALLOC ? realloc(old, length) : how == CALLOC ? calloc(1, length) : malloc(length);
    if (how == MALLOC_FIRST) free(old);
    EXPECT(fields[field]);
}

VERB(sprinkle, field, version, length, _) { store_changes(fields[field], 0, length, patterns[field], 0, version); }

/* ---- Synchronisation ---- */

static void back_off(int *microseconds) {
    *microseconds += *microseconds < 4000 ? 100 + *microseconds / 2 : 0;
    usleep(*microseconds);
}

/* A file tells whose turn it is without taking the lock, so the first acquire must already show everything. */
static int prompter_file(void) {
    if (!prompter) prompter = open("turns", O_RDWR | O_CREAT, 0600);
    return prompter;
}

static void await_prompt(long lock, int turn) {
    for (int pause = 0, now = 0;; back_off(&pause)) {
        EXPECT(pread(prompter_file(), &now, sizeof now, lock * sizeof now) >= 0);
        if (now == turn) return;
    }
}

VERB(lock, number, turn, waiting, _) {
    Lock *lock = locks[number];
    if (waiting == PROMPTED) await_prompt(number, turn);
    EXPECT(!pthread_mutex_lock(&lock->mutex));
    for (int pause = 0; lock->turn != turn;) {
        EXPECT(lock->turn < turn && waiting != PROMPTED);
        if (waiting == SIGNALLED) {
            EXPECT(!pthread_cond_wait(&lock->changed, &lock->mutex));
            continue;
        }
        EXPECT(!pthread_mutex_unlock(&lock->mutex));
        back_off(&pause);
        EXPECT(!pthread_mutex_lock(&lock->mutex));
    }
}

VERB(unlock, number, waiting, _, __) {
    Lock *lock = locks[number];
    int next = ++lock->turn;
    if (waiting == SIGNALLED) EXPECT(!pthread_cond_broadcast(&lock->changed));
    EXPECT(!pthread_mutex_unlock(&lock->mutex));
    if (waiting == PROMPTED) EXPECT(pwrite(prompter_file(), &next, sizeof next, number * sizeof next) > 0);
}

/* These take a lock in whatever order the threads come. */
VERB(grab, number, tries, _, __) {
    if (!tries || pthread_mutex_trylock(&locks[number]->mutex)) EXPECT(!pthread_mutex_lock(&locks[number]->mutex));
}

VERB(drop, number, _, __, ___) { EXPECT(!pthread_mutex_unlock(&locks[number]->mutex)); }
VERB(meet, barrier, _, __, ___) { EXPECT(pthread_barrier_wait(&barriers[barrier]) <= 0); }

/* A channel has one sender and one receiver, and this is its `count`th use. */
VERB(send, channel, how, count, _) {
    if (how == SEMAPHORE) EXPECT(!sem_post(&semaphores[channel]));
    if (how == READ_MODIFY_WRITE) EXPECT(atomic_fetch_add(&flags[channel], 1) == count - 1);
    if (how == STORE_LOAD) atomic_store(&flags[channel], count);
}

VERB(receive, channel, how, count, _) {
    int pause = 0;
    while (how == SEMAPHORE && sem_wait(&semaphores[channel])) continue;
    while (how == READ_MODIFY_WRITE && atomic_fetch_add(&flags[channel], 0) < count) back_off(&pause);
    while (how == STORE_LOAD && atomic_load(&flags[channel]) < count) back_off(&pause);
}

VERB(semaphore, channel, _, __, ___) { EXPECT(!sem_init(&semaphores[channel], 0, 0)); }
VERB(sleep, microseconds, _, __, ___) { usleep(microseconds); }

/* ---- Threads ---- */

static void *play(void *thread) {
    for (const Line *line = lines; line->verb; line++) {
        line_number = line - lines + 1;
        if (line->thread == (long)thread) line->verb(line->a, line->b, line->c, line->d);
    }
    if (prompter) close(prompter);
    return NULL;
}

VERB(create, thread, _, __, ___) { EXPECT(!pthread_create(&threads[thread], NULL, play, (void *)thread)); }
VERB(join, thread, _, __, ___) { EXPECT(!pthread_join(threads[thread], NULL)); }

static Line parse(const char *text) {
#define NAMED(name) {#name, play_##name}
    static const struct {
        const char *name;
        void (*verb)(long, long, long, long);
    } verbs[] = {NAMED(pattern), NAMED(place),   NAMED(allocate),  NAMED(team),    NAMED(mutex),    NAMED(read),
                 NAMED(write),   NAMED(change),  NAMED(add),       NAMED(replace), NAMED(sprinkle), NAMED(lock),
                 NAMED(unlock),  NAMED(grab),    NAMED(drop),      NAMED(meet),    NAMED(send),     NAMED(receive),
                 NAMED(sleep),   NAMED(create),  NAMED(semaphore), NAMED(join),    NAMED(scratch)};
    Line line = {0};
    char name[16] = "";
    sscanf(text, "%d %15s %d %d %d %d", &line.thread, name, &line.a, &line.b, &line.c, &line.d);
    for (size_t i = 0; i < sizeof verbs / sizeof *verbs; i++)
        if (!strcmp(name, verbs[i].name)) line.verb = verbs[i].verb;
    REQUIRE(line.verb, "no such verb: %s", text);
    return line;
}

int main(int argc, char **argv) {
    FILE *script = argc == 2 ? fopen(argv[1], "r") : NULL;
    REQUIRE(script, "usage: player SCRIPT");
    lines = calloc(MOST_LINES, sizeof *lines);
    char text[100];
    for (int count = 0; fgets(text, sizeof text, script); count++) {
        REQUIRE(count + 1 < MOST_LINES, "the script is too long");
        lines[count] = parse(text);
    }
    fclose(script);
    unlink("turns");

    static _Alignas(64) uint8_t globals[SMALL_ARENA];
    _Alignas(64) uint8_t stack[SMALL_ARENA] = {0};
    arenas[GLOBALS] = globals;
    arenas[LIBRARY] = library_arena();
    arenas[STACK] = stack;
    arenas[HEAP] = calloc(1, LARGE_ARENA);
    arenas[MAPPING] = mmap(NULL, LARGE_ARENA, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    play(0);
    puts("right");
}

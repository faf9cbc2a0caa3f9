/* A stage for short scenes among three roles, as ranks or, with -DTHREADS, as main and two threads.
 *
 * Roles take turns through files in the working directory, which publish nothing. Role 0 never dies, and
 * leaves the file "done". A broken expectation leaves "failed". scenes.py runs them and injures machines.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <sys/syscall.h>
#include <unistd.h>
#ifndef THREADS
#include <lockclock.h>
#endif

void lockclock_mark_scratch(const void *start, size_t bytes) __attribute__((weak));

enum { ROLES = 3, LOCKS = 16, WORDS = 16, PAGE = 4096, BULK = 1 << 22 };

static struct shared {
    pthread_mutex_t locks[LOCKS];
    pthread_cond_t changed;
    pthread_barrier_t all, pair, alone[ROLES];
    uint64_t word[WORDS];
    void *pointer;
    _Alignas(PAGE) uint8_t bulk[BULK];
} *s;

enum { A, B, C, D };
typedef void scene(int role);
struct entry { const char *name; scene *play; };

#define SCENE(name) \
    static scene name; \
    __attribute__((used, section("scenes"), aligned(16))) static const struct entry name##_entry = {#name, name}; \
    static void name(__attribute__((unused)) int role)
#define EXPECT(got, wanted) expect((long)(got), (long)(wanted), #got, __FILE__, __LINE__)
#define UNDER(which, ...) do { lock(which); __VA_ARGS__; unlock(which); } while (0)

static void expect(long got, long wanted, const char *what, const char *file, int line) {
    if (got == wanted) return;
    int failed = open("failed", O_WRONLY | O_CREAT | O_APPEND, 0644);
    dprintf(failed, "%s:%d: %s is %#lx, not %#lx\n", file, line, what, got, wanted);
    exit(3);
}

static void lock(int which) { EXPECT(pthread_mutex_lock(&s->locks[which]), 0); }
static void unlock(int which) { EXPECT(pthread_mutex_unlock(&s->locks[which]), 0); }
static void wait_under(int which) { EXPECT(pthread_cond_wait(&s->changed, &s->locks[which]), 0); }
static void tell(const char *cue) { close(open(cue, O_WRONLY | O_CREAT, 0644)); }
static int heard(const char *cue) { return !access(cue, F_OK); }
static void hear(const char *cue) { while (!heard(cue)) usleep(1000); }
static void die(void) { raise(SIGKILL); }
static void meet(void) { EXPECT(pthread_barrier_wait(&s->all) > 0, 0); }

/* A thread's descriptors are shared, so `tell` may wait for a paused node. This takes none. */
static void whisper(const char *cue) { syscall(SYS_mkdirat, AT_FDCWD, cue, 0755); }

static void poll_under(int which, uint64_t *word, uint64_t wanted) {
    for (uint64_t seen = ~wanted; seen != wanted;) UNDER(which, seen = *word);
}

static struct timespec in_ms(int ms) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    long ns = time.tv_nsec + ms * 1000000L;
    return (struct timespec){time.tv_sec + ns / 1000000000, ns % 1000000000};
}

static void expect_bulk(const uint8_t *bytes, size_t length, uint8_t wanted) {
    for (size_t at = 0; at < length; at++) EXPECT(bytes[at], wanted);
}

static scene *chosen;
static int unwary; /* The scene's name starts so, and it does not say that it handles deaths. */

/* Every role starts with a copy of the words, so that there is something to go stale. */
static void *perform(void *role) {
    EXPECT(s->word[0], 0);
    meet();
    chosen((intptr_t)role);
    return NULL;
}

static void set_stage(void) {
    pthread_barrier_init(&s->all, NULL, ROLES);
    pthread_barrier_init(&s->pair, NULL, 2);
    for (int role = 0; role < ROLES; role++) pthread_barrier_init(&s->alone[role], NULL, 1);
}

#ifdef THREADS
static pthread_t threads[ROLES];

/* For role 0 only. */
static void await_death(int role) {
    EXPECT(pthread_join(threads[role], NULL), EOWNERDEAD);
    threads[role] = 0;
}

static void play(void) {
    static struct shared global;
    extern void lockclock_handles_deaths(void) __attribute__((weak));
    if (lockclock_handles_deaths && !unwary) lockclock_handles_deaths();
    s = &global;
    set_stage();
    for (intptr_t role = 1; role < ROLES; role++) pthread_create(&threads[role], NULL, perform, (void *)role);
    perform(0);
    for (int role = 1; role < ROLES; role++)
        if (threads[role]) pthread_join(threads[role], NULL);
    tell("done");
}
#else
static void await_death(int role) { while (lockclock_alive(role)) usleep(1000); }

static void play(void) {
    intptr_t role = lockclock_rank();
    lockclock_handles_deaths();
    s = lockclock_region("stage", sizeof *s);
    if (role == 0) set_stage();
    lockclock_barrier();
    perform((void *)role);
    if (role == 0) tell("done");
}
#endif

int main(int count, char **arguments) {
    extern const struct entry __start_scenes[], __stop_scenes[];
    for (const struct entry *entry = __start_scenes; count == 2 && entry < __stop_scenes; entry++)
        if (!strcmp(entry->name, arguments[1])) chosen = entry->play;
    if (!chosen) return fputs("name a scene\n", stderr), 2;
    unwary = !strncmp(arguments[1], "unwary", strlen("unwary"));
    play();
}

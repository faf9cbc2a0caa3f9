/* Patterns that must not send many times what they keep, each checked by other threads. The argument names one. */
#include "common.h"
#include <sys/mman.h>

enum { STRIPES = 256, WORDS = 1 << 18, PAGE = 4096, SCRATCH = 256 << 10, LARGE = 32 << 20, ROUNDS = 200 };

static pthread_mutex_t stripes[STRIPES];
static pthread_barrier_t barrier;
static struct { uint64_t words[WORDS / STRIPES]; } table[STRIPES];
static long resizes[STRIPES];
static char *kept[TEAM];

static uint64_t word(long stripe, long i, long resize) { return resize * (stripe * WORDS + i + 1) * 0x9E3779B97F4A7C15; }

static void *escaped(void *block) {
    CHECK(block && block != MAP_FAILED);
    __asm__ volatile("" ::"r"(block) : "memory");
    return block;
}

static int is_all(const char *bytes, size_t count, char value) {
    return bytes[0] == value && !memcmp(bytes, bytes + 1, count - 1);
}

/* One thread rewrites a table under all its mutexes. The others wait for that, each under one mutex alone. */
static void *lock_all(void *number) {
    for (long resize = 1; !number && resize <= 2; resize++) {
        for (int s = 0; s < STRIPES; s++) pthread_mutex_lock(&stripes[s]), resizes[s] = resize;
        for (int s = 0; s < STRIPES; s++)
            for (int i = 0; i < WORDS / STRIPES; i++) table[s].words[i] = word(s, i, resize);
        for (int s = 0; s < STRIPES; s++) pthread_mutex_unlock(&stripes[resize == 1 ? s : STRIPES - 1 - s]);
    }
    for (long s = 50 * (long)number, seen = 0; seen < 2; usleep(10000)) {
        pthread_mutex_lock(&stripes[s]);
        seen = resizes[s];
        for (int i = 0; i < WORDS / STRIPES; i++) CHECK(table[s].words[i] == word(s, i, seen));
        pthread_mutex_unlock(&stripes[s]);
    }
    return NULL;
}

/* Scratch memory is freed within its section. The last is kept, and holds what the one before it held. */
static void *freed_scratch(void *number) {
    long me = (long)number, next = (me + 1) % TEAM;
    for (int round = 0; round <= ROUNDS; round++) {
        pthread_mutex_lock(&stripes[me]);
        char *scratch = escaped(memset(escaped(malloc(SCRATCH)), 1 + round / 2 + round % 2, SCRATCH));
        if (round < ROUNDS) free(scratch);
        else kept[me] = scratch;
        pthread_mutex_unlock(&stripes[me]);
    }
    for (char *theirs = NULL; !theirs; usleep(1000)) {
        pthread_mutex_lock(&stripes[next]);
        if ((theirs = kept[next])) CHECK(is_all(theirs, SCRATCH, 1 + ROUNDS / 2));
        pthread_mutex_unlock(&stripes[next]);
    }
    return NULL;
}

static void check_and_touch(volatile char *block, int round) {
    for (int earlier = 0; earlier <= round; earlier++) CHECK(!block[earlier * (LARGE / 64)]);
    block[round * (LARGE / 64)] = 1;
}

/* Large blocks are hardly touched, and must come back as zeroes. So must one that another thread has written. */
static void *large_blocks(void *number) {
    long me = (long)number;
    for (int round = 0; round < 8; round++) {
        char *block = escaped(calloc(1, LARGE));
        char *mapping = escaped(mmap(NULL, LARGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
        check_and_touch(block, round), check_and_touch(mapping, round);
        CHECK(!madvise(mapping, LARGE, MADV_DONTNEED));
        check_and_touch(mapping, round);
        free(block), munmap(mapping, LARGE);
        pthread_barrier_wait(&barrier);
    }
    kept[me] = escaped(calloc(1, SCRATCH));
    pthread_barrier_wait(&barrier);
    kept[(me + 1) % TEAM][SCRATCH - PAGE] = 1;
    pthread_barrier_wait(&barrier);
    free(kept[me]);
    CHECK(is_all(escaped(calloc(1, SCRATCH)), SCRATCH, 0));
    return NULL;
}

/* Blocks too vast to keep are freed again and again. Only the few that were touched have anything to give back. */
static int vast_blocks(void) {
    for (int round = 0; round < 10000; round++) {
        char *block = escaped(calloc(10, LARGE));
        if (round % 500 == 0) check_and_touch(block, round / 500);
        free(block);
    }
    return 0;
}

int main(int argc, char **argv) {
    CHECK(argc == 2 && !pthread_barrier_init(&barrier, NULL, TEAM));
    if (!strcmp(argv[1], "vast_blocks")) return vast_blocks();
    team(!strcmp(argv[1], "lock_all") ? lock_all : !strcmp(argv[1], "freed_scratch") ? freed_scratch : large_blocks);
}

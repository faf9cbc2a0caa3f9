// Patterns that are nearly free natively, and that once cost seconds here. It prints the time of one repetition.
//
//   make build/cliffs
//   lockclock run -- build/cliffs lock_all
#include "common.h"
#include <sys/mman.h>

enum { STRIPES = 256, WORDS = 1 << 18, MB = 1 << 20 };

static pthread_mutex_t stripes[STRIPES];
static pthread_barrier_t barrier;
static uint64_t table[WORDS];

static void *touched(void *block) {
    require(block && block != MAP_FAILED, "out of memory");
    *(volatile char *)block = 1;
    return block;
}

static void *mapping(size_t bytes) {
    return touched(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

// A striped table is resized.
static void lock_all(long round) {
    for (int i = 0; i < STRIPES; i++) pthread_mutex_lock(&stripes[i]);
    for (long i = 0; i < WORDS; i++) table[i] = hash(round * WORDS + i);
    for (int i = 0; i < STRIPES; i++) pthread_mutex_unlock(&stripes[i]);
}

static void freed_scratch(long round) {
    pthread_mutex_lock(stripes);
    char *scratch = memset(touched(malloc(MB / 4)), round + 1, MB / 4);
    __asm__ volatile("" ::"r"(scratch) : "memory");
    free(scratch);
    pthread_mutex_unlock(stripes);
}

static void malloc_lock(long round) {
    free(touched(malloc(32 * MB)));
    pthread_mutex_lock(stripes);
    table[0] = round;
    pthread_mutex_unlock(stripes);
}

static void malloc_barrier(long round __attribute__((unused))) {
    free(touched(malloc(32 * MB)));
    pthread_barrier_wait(&barrier);
}

static void large_calloc(long round __attribute__((unused))) { free(touched(calloc(200, MB))); }

static void large_mmap(long round __attribute__((unused))) { munmap(mapping(200 * MB), 200 * MB); }

static void dontneed(long round) {
    static void *block;
    if (!round) block = mapping(1024 * MB);
    madvise(touched(block), 1024 * MB, MADV_DONTNEED);
}

static const struct pattern {
    const char *name;
    void (*repeat)(long round);
} patterns[] = {{"lock_all", lock_all},   {"freed_scratch", freed_scratch},
                {"malloc_lock", malloc_lock}, {"malloc_barrier", malloc_barrier},
                {"calloc", large_calloc}, {"mmap", large_mmap},
                {"dontneed", dontneed},   {0}},
  *chosen = patterns;

static void *measure(void *unused) {
    long rounds = 0;
    double start = now();
    while (now() - start < 1.5) chosen->repeat(rounds++);
    printf("%s: %.1f us\n", chosen->name, (now() - start) / rounds * 1e6);
    return unused;
}

int main(int argc, char **argv) {
    while (chosen->name && (argc != 2 || strcmp(argv[1], chosen->name))) chosen++;
    require(chosen->name != NULL, "usage: cliffs lock_all|freed_scratch|malloc_lock|malloc_barrier|calloc|mmap|dontneed");
    pthread_barrier_init(&barrier, NULL, 1);
    run_threads(1, measure);
}

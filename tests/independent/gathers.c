/* An OpenMP client of arrays that are indexed [time][shot], and are allocated anew for each batch.
 *
 *     gathers megabytes=6 batch=(any)
 *
 * An array is a zeroed or a used block, a mapping, or a part of main's stack. Its rows are a few words or many pages wide.
 * Each thread goes through one shot's rows, forwards or backwards and at some stride, and in later passes through another's.
 * Meanwhile it takes zeroed blocks of its own, which it or the kernel touches here and there.
 */
#include "client.h"
#include <omp.h>

enum { PASSES = 4, MOST_ROWS = 400, ON_STACK = 5 << 20, SCRATCH = 3 << 20, DABS = 12 };
enum source { ZEROED, ZEROED_AGAIN, USED, MAPPED, ADVISED, STACK, SOURCES };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

static struct worker me; /* All complain in main's record. */
static long most_words, batch;

struct gather {
    uint64_t *words;
    long rows, width;
    int zeroed;
};

static long choice(long what, long below) { return mix(batch + 1, what) % below; }
static int writes(long row, int pass) { return pass < PASSES - 1 && row % (1 + choice(10 + pass, 3)) == 0; }
static uint64_t word(long at, int pass) { return mix(at + 1, (batch + pass) % 3); }

static void visit(struct gather gather, long row, int shot, int pass) {
    int last = pass - 1, reads = pass == PASSES - 1 || choice(20 + pass, 3);
    while (last >= 0 && !writes(row, last)) last--;
    long first = (row * workers + shot) * gather.width;
    for (long at = first; at < first + gather.width; at++) {
        uint64_t wanted = last < 0 ? 0 : word(at, last);
        if (reads && (last >= 0 || gather.zeroed))
            REQUIRE(&me, gather.words[at] == wanted, "publication the word at %p is %#lx in pass %d of batch %ld, and not %#lx",
                    (void *)&gather.words[at], gather.words[at], pass, batch, wanted);
        if (writes(row, pass) && !(BOASTFUL && row == 6)) gather.words[at] = word(at, pass);
    }
}

static void use_scratch(uint64_t seed) {
    long bytes = 2 * PAGE + mix(seed, 0) % SCRATCH;
    volatile char *scratch = calloc(1, bytes);
    for (long at = 0; at < bytes && seed % 2; at++)
        REQUIRE(&me, !scratch[at], "heap calloc left a byte at %p", (void *)&scratch[at]);
    for (int dab = 1; dab <= DABS; dab++) scratch[mix(seed, dab) % bytes] = 1;
    if (seed % 3 == 0 && !getcwd((char *)scratch + mix(seed, 0) % (bytes - PAGE), PAGE)) abort();
    free((char *)scratch);
}

static void migrate(struct gather gather) {
    for (int pass = 0; pass < PASSES; pass++) {
#pragma omp parallel
        {
            int own = omp_get_thread_num(), shot = choice(30 + pass, 2) ? own : (own + choice(40 + pass, workers)) % workers;
            for (long row = 0; row < gather.rows; row++)
                visit(gather, choice(50 + pass, 2) ? row : gather.rows - 1 - row, shot, pass);
            if (!choice(60 + pass, 3)) use_scratch(mix(batch, own * PASSES + pass));
        }
    }
    for (long row = 0; row < gather.rows && !choice(1, 3); row++)
        for (int shot = 0; shot < workers; shot++) visit(gather, row, shot, PASSES - 1);
}

static __attribute__((noinline)) void migrate_on_stack(struct gather gather) {
    while (gather.rows * workers * gather.width * 8 > ON_STACK) gather.rows /= 2;
    uint64_t words[gather.rows * workers * gather.width + 1 + choice(2, 100000)];
    if ((gather.zeroed = choice(3, 2))) memset(words, 0, sizeof words);
    gather.words = words, migrate(gather);
}

static void run_batch(void) {
    static const long widths[] = {5, 100, 512, 700, 1024, 1500, 5000, 20000};
    enum source source = choice(4, SOURCES);
    struct gather gather = {.width = widths[choice(5, 8)], .zeroed = source != USED};
    gather.rows = 1 + most_words / workers / gather.width;
    if (gather.rows > MOST_ROWS) gather.rows = MOST_ROWS;
    size_t bytes = gather.rows * workers * gather.width * 8;
    if (source == STACK) return migrate_on_stack(gather);
    if (source == MAPPED || source == ADVISED) {
        gather.words = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (source == ADVISED) migrate(gather), madvise(gather.words, bytes, MADV_DONTNEED);
        migrate(gather), munmap(gather.words, bytes);
        return;
    }
    gather.words = source == USED ? malloc(bytes) : calloc(1, bytes);
    migrate(gather);
#pragma omp parallel
    if (omp_get_thread_num() == choice(6, 2) * choice(7, workers)) free(gather.words);
}

int main(int words, char **arguments) {
    long step = 0;
    (void)words, configure(arguments);
    most_words = atol(setting("megabytes", "6")) << 17, batch = atol(setting("batch", "0")) ?: now() % US_PER_S;
    omp_set_num_threads(workers);
    me = enrol(0);
    for (; !tick(&me); printf("step %ld\n", step++), batch++) run_batch();
    record(&me, "K steps %ld\nK batches %ld\nK audits 1\nE\n", step, step);
}

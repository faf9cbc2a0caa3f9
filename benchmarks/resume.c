// How long a job takes to resume much data: `fill` saves it, `start` does nothing, and `check` reads it all.
//
//   lockclock cc -O2 -o resume benchmarks/resume.c -llockclock
//   job="lockclock run --nodes 4 --ranks 8 --cache 256M --data DIR"
//   $job -- ./resume fill 8192; time $job --resume -- ./resume start 8192; $job --resume -- ./resume check 8192
#include <lockclock.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { WORDS_PER_MEGABYTE = 1 << 17, MEGABYTES_PER_BARRIER = 16 };

// No byte is zero, so that every one is saved.
static uint64_t word(size_t index) { return index * 0x9E3779B97F4A7C15 | 0x0101010101010101; }

int main(int argc, char **argv) {
    if (argc != 3) return fputs("usage: resume fill|start|check MEGABYTES\n", stderr), 2;
    size_t megabytes = atol(argv[2]), share = megabytes / lockclock_ranks();
    uint64_t *words = lockclock_region("data", megabytes << 20);
    if (!words) return perror("resume"), 2;
    int fills = !strcmp(argv[1], "fill");
    for (size_t done = 0; done < share && strcmp(argv[1], "start"); done++) {
        size_t first = (lockclock_rank() * share + done) * WORDS_PER_MEGABYTE;
        for (size_t i = first; i < first + WORDS_PER_MEGABYTE; i++) {
            if (fills) words[i] = word(i);
            if (words[i] != word(i)) return fprintf(stderr, "word %zu is wrong\n", i), 1;
        }
        if (done % MEGABYTES_PER_BARRIER == 0) lockclock_barrier();
    }
    return lockclock_barrier();
}

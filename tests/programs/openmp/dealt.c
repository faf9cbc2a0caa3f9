/* Until there is a file `enough`, threads take chunks, blocks and random numbers, and free each other's blocks. None may be dealt twice, or lost. */
#include "common.h"

enum { THREADS = 8, MOST_CHUNKS = 1000, DRAWS = 4 };

static long *blocks[MOST_CHUNKS], visits[MOST_CHUNKS], drawn[MOST_CHUNKS];

static long words_of(int chunk) { return 1 + chunk * 97 % 3000; }

static void run(int chunk, long round) {
    long *block = malloc(words_of(chunk) * sizeof *block);
    for (long word = 0; word < words_of(chunk); word++) block[word] = round * MOST_CHUNKS + chunk;
    free(blocks[chunk]);
    blocks[chunk] = block, visits[chunk]++;
    for (int draw = 0; draw < DRAWS; draw++) drawn[chunk] += random(), usleep(6000);
}

int main(void) {
    struct random_data sequence = {0};
    char state[128];
    initstate_r(1, state, sizeof state, &sequence);
    for (long round = 0; access("enough", F_OK); round++) {
        /* The team knows a region's later loop by its length, so each is dealt anew. */
        int chunks = 40 + round % (MOST_CHUNKS - 40);
#pragma omp parallel num_threads(THREADS)
        {
#pragma omp for schedule(dynamic) nowait
            for (int chunk = 0; chunk < 1; chunk++) fputs(round == 1 ? "it has begun\n" : "", stderr);
#pragma omp for schedule(dynamic)
            for (int chunk = 0; chunk < chunks; chunk++) run(chunk, round);
        }
        long difference = 0;
        for (int chunk = 0, number; chunk < chunks; chunk++) {
            CHECK(visits[chunk] == 1);
            for (long word = 0; word < words_of(chunk); word++) CHECK(blocks[chunk][word] == round * MOST_CHUNKS + chunk);
            for (int draw = 0; draw < DRAWS; draw++) random_r(&sequence, &number), difference += number;
            difference -= drawn[chunk], visits[chunk] = drawn[chunk] = 0;
        }
        CHECK(difference == 0);
    }
}

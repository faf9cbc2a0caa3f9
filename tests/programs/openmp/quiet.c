/* Threads write among each other while they take chunks and fresh blocks. The argument says whether they do; neither may publish. */
#include "common.h"

enum { CHUNKS = 24, PAGES = 64, WORDS = 512, BLOCKS = 300 };

static unsigned long results[PAGES][WORDS];

static void work(int chunk, int allocates) {
    for (int page = 0; page < PAGES; page++) results[page][omp_get_thread_num()] += chunk * 0x0101010101010101u;
    for (int block = 0; allocates && block < BLOCKS; block++) *(char *volatile)malloc(16 + 8 * chunk * block) = 1;
    usleep(30000);
}

int main(int count, char **words) {
    if (count > 1) {
#pragma omp parallel for schedule(dynamic)
        for (int chunk = 0; chunk < CHUNKS; chunk++) work(chunk, 1);
    } else {
#pragma omp parallel for
        for (int chunk = 0; chunk < CHUNKS; chunk++) work(chunk, 0);
    }
    unsigned long sum = 0;
    for (int page = 0; page < PAGES; page++)
        for (int word = 0; word < WORDS; word++) sum += results[page][word];
    printf("%lu\n", sum);
}

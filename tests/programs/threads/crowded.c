/* Under mprotect, each scattered page costs two of the kernel's mappings. This thread writes more and more of
 * them, until they take all that a worker allows itself. A copy, which needs two pages at once, must still end. */
#include "common.h"

/* A worker allows itself half of the usual 65,530 mappings. */
enum { STRIDE = 2 * 4096, MOST_PAGES = 65530 / 4, STEPS = 6 };

static pthread_barrier_t alone;

/* Rewrites every other page until its node owns them, and gives the address after them. */
static char *occupy(char *from, long pages) {
    for (int step = 0; step < STEPS; step++) {
        for (long page = 0; page < pages; page++) from[page * STRIDE]++;
        pthread_barrier_wait(&alone);
    }
    return from + pages * STRIDE;
}

static void *crowd(void *unused) {
    char *next = calloc(MOST_PAGES + 4000, STRIDE), *far = next + (MOST_PAGES + 3000L) * STRIDE;
    for (int i = 0; i < 16; i++) next = occupy(next, 1000);
    for (int i = 0; i < 8; i++) next = occupy(next, 50);
    for (int i = 0; i < 96; i++) next = occupy(next, 1);
    void *to = far + 100, *from = far + 10 * STRIDE + 2000;
    size_t bytes = 40000;
    __asm__ volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(bytes) : : "memory");
    return unused;
}

int main(void) {
    pthread_barrier_init(&alone, NULL, 1);
    finish(start(crowd, NULL));
    puts("copied");
}

/* `main` allocates work arrays for each batch, the team fills them, and `main` frees them. The arguments are the number
 * of batches and the megabytes of each. The arrays' sizes keep changing, and so do the threads' parts of them. */
#include "common.h"
#include <sys/mman.h>

enum { ARRAYS = 4, PAGE = 4096 };

static pthread_barrier_t barrier;
static long batches, megabytes, words[ARRAYS];
static uint64_t *arrays[ARRAYS];

static void *fill(void *number) {
    for (long batch = 0; batch < batches; batch++) {
        pthread_barrier_wait(&barrier);
        for (int a = 0; a < ARRAYS; a++) {
            long part = ((long)number + batch) % TEAM, length = words[a] / TEAM;
            for (long i = part * length; i < (part + 1) * length; i++) {
                uint64_t old = arrays[a][i];
                arrays[a][i] = (i + batch) * 0x9E3779B97F4A7C15;
                CHECK(old == 0);
            }
        }
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

/* The first array is a mapping that stays, and is cleared by the kernel's means. The second is mapped anew. */
static uint64_t *allocate(int a, size_t bytes) {
    if (a == 0 && arrays[0]) return madvise(arrays[0], bytes, MADV_DONTNEED) ? NULL : arrays[0];
    return a < 2 ? mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) : calloc(1, bytes);
}

int main(int argc, char **argv) {
    CHECK(argc == 3 && !pthread_barrier_init(&barrier, NULL, TEAM + 1));
    batches = atol(argv[1]), megabytes = atol(argv[2]);
    pthread_t threads[TEAM];
    for (long i = 0; i < TEAM; i++) threads[i] = start(fill, (void *)i);
    for (long batch = 0; batch < batches; batch++) {
        for (int a = 0; a < ARRAYS; a++) {
            words[a] = ((megabytes << 20) * (a + 1) / 10 - a * (batch % 3) * 50 * PAGE) / PAGE * PAGE / 8;
            CHECK((arrays[a] = allocate(a, words[a] * 8)) && arrays[a] != MAP_FAILED);
        }
        pthread_barrier_wait(&barrier);
        pthread_barrier_wait(&barrier);
        for (int a = 0; a < ARRAYS; a++) CHECK(arrays[a][words[a] / 2] == (words[a] / 2 + batch) * 0x9E3779B97F4A7C15);
        munmap(arrays[1], words[1] * 8), free(arrays[2]), free(arrays[3]);
    }
    for (long i = 0; i < TEAM; i++) finish(threads[i]);
    puts("ok");
}

/* A thread's node dies with the only copy of a block, and malloc is then asked for more.
 * Run with --on-failure continue, and make a file called "enough" once the node has claimed the block's pages. */
#include "common.h"
#include <signal.h>
#include <unistd.h>

enum { BLOCKS = 8, PAGE = 4096 };
static pthread_barrier_t stepping;
static size_t size;
static int last_step;

__attribute__((weak)) void lockclock_mark_scratch(const void *start, size_t bytes);

static void *rewrite_and_die(void *block) {
    /* Nearly a page more on each side, so that the pages which the block shares with others are marked too. */
    lockclock_mark_scratch((char *)block - (PAGE - 1), size + 2 * (PAGE - 1));
    for (int step = 1; last_step == 0; step++) {
        memset(block, step, size);
        if (access("enough", F_OK) == 0) last_step = step;
        pthread_barrier_wait(&stepping);
    }
    pthread_barrier_wait(&stepping);
    kill(getppid(), SIGKILL);
    pause();
    return NULL;
}

static void *fill(void *block) {
    for (size_t i = 0; i < size; i++) CHECK(((char *)block)[i] == 0);
    return memset(block, 7, size);
}

static void *nothing(void *unused) { return unused; }

int main(int argc, char **argv) {
    handle_deaths();
    CHECK(argc == 2);
    size = strcmp(argv[1], "large") == 0 ? 300000 : 700;
    pthread_barrier_init(&stepping, NULL, 2);
    finish(start(nothing, NULL));

    char *volatile block = malloc(size);
    finish(start(fill, block));
    pthread_t rewriter = start(rewrite_and_die, block);
    for (int step = 0; last_step == 0 || step <= last_step; step++) pthread_barrier_wait(&stepping);
    CHECK(pthread_join(rewriter, NULL) == EOWNERDEAD);

    if (strcmp(argv[1], "dangling") == 0) return *block;
    if (strcmp(argv[1], "neighbour") != 0) free(block);
    for (int i = 0; i < BLOCKS; i++) CHECK(memchr(block = finish(start(fill, calloc(1, size))), 0, size) == NULL);
    printf("the heir wrote %d\n", *block);
    return 0;
}

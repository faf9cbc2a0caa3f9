/* Under `continue`, with two workers to a node: two threads on the second node step from barrier to barrier, and one then tells the
   world in the way that the argument names. Their machine is killed, and `main` must find every step. */
#include "stories.h"

enum { STEPS = 200 };
static pthread_barrier_t barrier;
static volatile long *cells;

static void *step(void *number) {
    char *mapping = is("mapped") && !number ? map_file("told", 4096) : NULL;
    int file = is("file") && !number ? open("told", O_WRONLY | O_CREAT, 0644) : -1;
    for (long n = 1; n <= STEPS; n++) {
        cells[(long)number << 17] = n;
        pthread_barrier_wait(&barrier);
    }
    if (number) compute();
    if (is("file")) CHECK(write(file, "done", 4) == 4);
    if (is("printed")) fputs("done\n", stderr);
    if (is("mapped")) CHECK(msync(memcpy(mapping, "done", 4), 4096, MS_SYNC) == 0);
    compute();
}

int main(int argc, char **argv) {
    begin(argc, argv);
    handle_deaths();
    cells = calloc(1 << 18, sizeof *cells);
    pthread_barrier_init(&barrier, NULL, 2);
    in_thread(nothing);
    pthread_t team[] = {start(step, (void *)0), start(step, (void *)1)};
    for (int at = 0; at < 2; at++) CHECK(pthread_join(team[at], NULL) == EOWNERDEAD);
    printf("%ld %ld\n", cells[0], cells[1 << 17]);
}

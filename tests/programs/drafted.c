// main fills a model that is large enough to be drafted, and three threads keep changing a page of it here and there until the
// file "finish" appears. Each checks at the end that its cells count exactly its own steps, and main checks the rest.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { THREADS = 3, PAGES = 24000, CELLS = 512 };
static long (*model)[CELLS];

static long page_of(long step) { return step * 7919 % PAGES; }

static void *work(void *number) {
    long me = (long)number, steps = 0;
    for (; steps % 16 || access("finish", F_OK); steps++) {
        model[page_of(steps)][me]++;
        usleep(2000);
    }
    while (steps--) model[page_of(steps)][me]--;
    return NULL;
}

int main(void) {
    model = malloc(PAGES * sizeof *model);
    for (long i = 0; i < PAGES * CELLS; i++) model[i / CELLS][i % CELLS] = i + 1;
    pthread_t threads[THREADS];
    for (long t = 0; t < THREADS; t++) pthread_create(&threads[t], NULL, work, (void *)t);
    for (long t = 0; t < THREADS; t++) pthread_join(threads[t], NULL);
    long wrong = 0;
    for (long i = 0; i < PAGES * CELLS; i++) wrong += model[i / CELLS][i % CELLS] != i + 1;
    printf("%ld wrong\n", wrong);
}

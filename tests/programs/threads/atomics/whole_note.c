/* A writer fills an array, and assigns to a whole volatile struct. The readers wait for that, and check the array. */
#include "../common.h"

enum { READERS = 2, POINTS = 20000, PLANES = 4, STEPS = 10 };

static struct note { int words[3000], plane; } note;
static volatile _Alignas(4096) struct note box;
static _Alignas(4096) int data[PLANES][POINTS];
static pthread_barrier_t all;

static void *work(void *writes) {
    for (int step = 1; step <= STEPS; step++) {
        for (int plane = 0; plane < PLANES; plane++) {
            if (writes) {
                for (int i = 0; i < POINTS; i++) data[plane][i] = step;
                note.plane = step * PLANES + plane;
                __atomic_signal_fence(__ATOMIC_SEQ_CST);
                box = note;
            }
            while (box.plane < step * PLANES + plane) {}
            __atomic_signal_fence(__ATOMIC_SEQ_CST);
            for (int i = 0; i < POINTS; i++) CHECK(data[plane][i] == step);
        }
        pthread_barrier_wait(&all);
    }
    return NULL;
}

int main(void) {
    pthread_t readers[READERS];
    pthread_barrier_init(&all, NULL, READERS + 1);
    for (int i = 0; i < READERS; i++) readers[i] = start(work, NULL);
    work("writes");
    for (int i = 0; i < READERS; i++) finish(readers[i]);
}

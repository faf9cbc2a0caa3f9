// Threads with equal work that meet after each step, until the file `go` appears. Then main checks every step's result.
// Its arguments are the threads, the multiplications in a step, and the megabytes that each thread fills and then
// changes a word at a time. Each tenth step is named on standard error.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { MOST_THREADS = 256, FACTOR = 1000003 };

static struct { _Alignas(4096) uint64_t value; } results[MOST_THREADS];
static pthread_barrier_t everyone;
static uint64_t work, steps, words;
static int is_over;

static void *run(void *argument) {
    uintptr_t me = (uintptr_t)argument;
    uint64_t value = 2 * me + 1;
    uint64_t *slab = malloc(words * sizeof *slab), sum = 0;
    for (uint64_t index = 0; index < words; index++) sum += slab[index] = index * FACTOR + me;
    while (!is_over) {
        slab[steps * FACTOR % words] += value, sum += value;
        for (uint64_t count = 0; count < work; count++) value *= FACTOR;
        results[me].value = value;
        pthread_barrier_wait(&everyone);
        if (me == 0 && ++steps % 10 == 0) {
            fprintf(stderr, "step %lu\n", steps);
            is_over = access("go", F_OK) == 0;
        }
        pthread_barrier_wait(&everyone);
    }
    for (uint64_t index = 0; index < words; index++) sum -= slab[index];
    if (sum != 0) exit(1);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[MOST_THREADS];
    if (count < 3) return 2;
    uintptr_t team = atoi(arguments[1]);
    work = atol(arguments[2]);
    words = count > 3 ? atol(arguments[3]) << 17 : 1;
    pthread_barrier_init(&everyone, NULL, team);
    for (uintptr_t index = 0; index < team; index++) pthread_create(&threads[index], NULL, run, (void *)index);
    for (uintptr_t index = 0; index < team; index++) pthread_join(threads[index], NULL);
    uint64_t power = 1;
    for (uint64_t rest = steps * work, square = FACTOR; rest > 0; rest /= 2, square *= square)
        if (rest % 2) power *= square;
    for (uintptr_t index = 0; index < team; index++)
        if (results[index].value != (2 * index + 1) * power) return 1;
    puts("right");
}

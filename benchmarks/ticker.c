// Each thread rewrites all of a slab in each step, from its own and its neighbour's last word. One says on stderr when a step is done.
// It runs until there is a file called "stop", and then checks every word. churn.py times it through faults.
#include "common.h"
#include <unistd.h>

static long threads = 4, megabytes = 64;
static uint64_t **slabs;
static long last_step = -1;
static pthread_barrier_t barrier;

static void *work(void *number) {
    long me = (long)number, words = megabytes << 17, step = 0;
    uint64_t *slab = slabs[me], *other = slabs[(me + 1) % threads];
    for (long i = 0; i < words; i++) slab[i] = hash(me * words + i);
    uint64_t sum = 0, others_first = hash((me + 1) % threads * words + words - 1);
    for (; last_step < 0; step++) {
        pthread_barrier_wait(&barrier);
        require(other[words - 1] - others_first == sum, "a thread found a wrong halo");
        pthread_barrier_wait(&barrier);
        for (long i = 0; i < words; i++) slab[i] += step;
        sum += step;
        if (me == 0 && (fprintf(stderr, "step %ld\n", step), !access("stop", F_OK))) last_step = step;
        pthread_barrier_wait(&barrier);
    }
    for (long i = 0; i < words; i++) require(slab[i] == hash(me * words + i) + sum, "a thread found a wrong slab");
    return NULL;
}

int main(int count, char **words) {
    if (count != 3) return fputs("usage: ticker THREADS MEGABYTES_EACH\n", stderr), 2;
    threads = atol(words[1]), megabytes = atol(words[2]);
    pthread_t *team = malloc(threads * sizeof *team);
    slabs = malloc(threads * sizeof *slabs);
    pthread_barrier_init(&barrier, NULL, threads);
    for (long it = 0; it < threads; it++) slabs[it] = aligned_alloc(4096, megabytes << 20);
    for (long it = 0; it < threads; it++) pthread_create(&team[it], NULL, work, (void *)it);
    for (long it = 0; it < threads; it++) pthread_join(team[it], NULL);
    return puts("right") < 0;
}

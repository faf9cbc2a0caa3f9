// The `records` workload as a plain threads program.
//
//     lockclock run --nodes 8 --report FILE -- build/threads_records WORKERS LOCKS SKEW SECONDS [outside|inside]
//
// Each mutex lies beside its record. A worker counts its sections on its stack. With `outside` it counts them in
// the heap, beside the other workers' counts, and with `inside` it also changes one count within each section.
#include "records.h"
#include <pthread.h>

typedef struct {
    pthread_mutex_t mutex;
    Record record;
} Row;

typedef struct {
    pthread_t thread;
    Sections sections;
} Worker;

static Row *rows;
static Worker *workers;
static Popularity popularity;
static pthread_barrier_t ready;
static double seconds;
static bool counts_in_heap, counts_inside;

static void *work(void *argument) {
    Worker *worker = argument;
    Sections own = {0};
    volatile Sections *sections = counts_in_heap ? &worker->sections : &own;
    unsigned short random[3] = {1, worker - workers, 0};
    pthread_barrier_wait(&ready);
    for (double end = now_s() + seconds; sections->timely == sections->all;) {
        int lock = choose_lock(popularity, erand48(random));
        pthread_mutex_lock(&rows[lock].mutex);
        check_and_rewrite(lock, &rows[lock].record);
        if (counts_inside) sections->all++;
        pthread_mutex_unlock(&rows[lock].mutex);
        if (!counts_inside) sections->all++;
        sections->timely += now_s() < end;
    }
    worker->sections = *sections;
    return NULL;
}

int main(int argc, char **argv) {
    if (argc < 5) return fprintf(stderr, "usage: %s WORKERS LOCKS SKEW SECONDS [outside|inside]\n", argv[0]), 2;
    int count = atoi(argv[1]), locks = atoi(argv[2]);
    popularity = popularity_of(locks, atof(argv[3]));
    seconds = atof(argv[4]);
    counts_in_heap = argc > 5;
    counts_inside = counts_in_heap && strcmp(argv[5], "inside") == 0;
    rows = calloc(locks, sizeof *rows);
    workers = calloc(count, sizeof *workers);
    for (int lock = 0; lock < locks; lock++) pthread_mutex_init(&rows[lock].mutex, NULL);
    pthread_barrier_init(&ready, NULL, count);
    for (int i = 0; i < count; i++) pthread_create(&workers[i].thread, NULL, work, &workers[i]);

    Sections sections = {0};
    long counted = 0;
    for (int i = 0; i < count; i++) {
        pthread_join(workers[i].thread, NULL);
        sections.timely += workers[i].sections.timely;
        sections.all += workers[i].sections.all;
    }
    for (int lock = 0; lock < locks; lock++) counted += rows[lock].record.count;
    return report(sections, counted, seconds);
}

/* One thread does much within one section. Each story took minutes, or never ended, while a call cost all that had come before it.
   The second argument says how much. With -DRANKS the first of two ranks does so. `benchmarks/long_sections.py` times them. */
#include "stories.h"
#include <stdatomic.h>

#ifdef RANKS
#include <lockclock.h>
#define SHARED(name, count) (name = lockclock_region(#name, (count) * sizeof *name))
#else
#define SHARED(name, count) (name = calloc(count, sizeof *name))
#endif

enum { MEGABYTE = 1 << 18, TRACE = 1000, APART = 3072 };

static struct {
    pthread_mutex_t outer, inner;
    _Alignas(64) long progress;
    _Alignas(64) atomic_long items;
    _Alignas(64) atomic_int is_done;
} *common;
static struct { pthread_mutex_t mutex; long value[3]; } *table;
static float *image;
static long scale, *entries;

static void add(long first, long count) {
    for (long i = first; i < first + count; i++) image[i] += 1.5f + i % 3;
}

static void *count_items(void *unused) {
    for (; is("is-interrupted") && !common->is_done; usleep(200)) common->items++;
    return unused;
}

static void **fill(long count) {
    void **list = NULL;
    for (long i = 0; i < count; i++) {
        void **link = malloc(48);
        *link = list, list = link;
    }
    return list;
}

static void empty(void **list, pthread_mutex_t *mutex) {
    for (void **next; list; list = next) {
        if (mutex) pthread_mutex_lock(mutex);
        next = *list, free(list), common->progress++;
        if (mutex) pthread_mutex_unlock(mutex);
    }
}

static void take_all_locks(void) {
    long sum = 0;
    for (long i = 0; i < scale; i++) {
        pthread_mutex_lock(&table[i].mutex);
        sum += is("locks") ? table[i].value[0] + 1 : ++table[i].value[0];
    }
    for (long i = 0; i < scale; i++) pthread_mutex_unlock(&table[is("unwinds") ? scale - 1 - i : i].mutex);
    common->progress = sum;
}

static void count_trace(long trace) {
    if (is("ticks")) return (void)common->items++;
    pthread_mutex_lock(&common->inner);
    common->progress++;
    if (is("logs")) entries[512 * trace] = trace + 1;
    pthread_mutex_unlock(&common->inner);
}

static int has_traces(void) { return is("counts") || is("logs") || is("ticks"); }

static void *work(void *unused) {
    void **list = is("frees") || is("refills") ? fill(scale) : NULL;
    if (is("refills")) empty(list, NULL);
    pthread_mutex_lock(&common->outer);
    for (int passes = is("adds") ? 2 : is("is-interrupted") ? 100 : 0; passes--;) add(0, scale * MEGABYTE);
    for (long i = 0; is("scatters") && i < scale; i++) add(i * 7919 % scale * APART, 1);
    if (is("refills")) list = fill(scale), empty(list, NULL);
    if (is("frees")) empty(list, &common->inner);
    if (is("locks") || is("updates") || is("unwinds")) take_all_locks();
    for (long trace = 0; has_traces() && trace < scale; trace++) add(trace * TRACE, TRACE), count_trace(trace);
    pthread_mutex_unlock(&common->outer);
    common->is_done = 1;
    return unused;
}

int main(int argc, char **argv) {
    CHECK(argc == 3);
    story = argv[1], scale = atol(argv[2]);
    long floats = scale * (is("adds") || is("is-interrupted") ? MEGABYTE : is("scatters") ? APART : has_traces() ? TRACE : 0);
    SHARED(common, 1), SHARED(image, floats + 1), SHARED(table, scale), SHARED(entries, is("logs") ? 512 * scale : 1);
#ifdef RANKS
    if (lockclock_rank()) return count_items(NULL), 0;
    work(NULL);
#else
    pthread_t counter = start(count_items, NULL);
    in_thread(work);
    finish(counter);
#endif
    double sum = 0;
    for (long i = 0; i < floats; i += APART) sum += image[i];
    printf("%.1f %ld %ld\n", sum, common->progress, is("ticks") ? (long)common->items : 0);
}

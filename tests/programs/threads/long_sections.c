/* One thread does much within one section. Each story took minutes, or never ended, while a call cost all that had come before it. */
#include "stories.h"
#include <stdatomic.h>

enum { MEGABYTE = 1 << 18, TRACE = 1000 };

static pthread_mutex_t outer = PTHREAD_MUTEX_INITIALIZER, inner = PTHREAD_MUTEX_INITIALIZER;
static long scale, progress;
static float *image;
static atomic_long items;
static atomic_int is_done;

static void add(long first, long count) {
    for (long i = first; i < first + count; i++) image[i] += 1.5f + i % 3;
}

static void *count_items(void *unused) {
    for (; !is_done; usleep(200)) items++;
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
    for (void **next; list; list = next, progress++) {
        if (mutex) pthread_mutex_lock(mutex);
        next = *list, free(list);
        if (mutex) pthread_mutex_unlock(mutex);
    }
}

static void take_all_locks(int writes) {
    struct { pthread_mutex_t mutex; long value[3]; } *table = calloc(scale, sizeof *table);
    for (long i = 0; i < scale; i++) {
        pthread_mutex_lock(&table[i].mutex);
        progress += writes ? ++table[i].value[0] : table[i].value[0] + 1;
    }
    for (long i = 0; i < scale; i++) pthread_mutex_unlock(&table[is("unwinds") ? scale - 1 - i : i].mutex);
}

static void *work(void *unused) {
    void **list = is("frees") || is("refills") ? fill(scale) : NULL;
    if (is("refills")) empty(list, NULL);
    pthread_mutex_lock(&outer);
    if (is("adds")) add(0, scale * MEGABYTE), add(0, scale * MEGABYTE);
    for (int pass = 0; is("is-interrupted") && pass < 100; pass++) add(0, scale * MEGABYTE);
    for (long i = 0; is("scatters") && i < scale; i++) add(i * 7919 % scale * 3072, 1);
    if (is("refills")) list = fill(scale), empty(list, NULL);
    if (is("frees")) empty(list, &inner);
    if (is("locks") || is("updates") || is("unwinds")) take_all_locks(!is("locks"));
    for (long trace = 0; (is("counts") || is("ticks")) && trace < scale; trace++) {
        add(trace * TRACE, TRACE);
        if (is("ticks")) items++;
        else pthread_mutex_lock(&inner), progress++, pthread_mutex_unlock(&inner);
    }
    pthread_mutex_unlock(&outer);
    is_done = 1;
    return unused;
}

int main(int argc, char **argv) {
    story = argv[1];
    scale = atol(argv[2]);
    long floats = scale * (is("adds") || is("is-interrupted") ? MEGABYTE : is("scatters") ? 3072 : is("counts") || is("ticks") ? TRACE : 0);
    image = calloc(floats + 1, sizeof *image);
    pthread_t counter = start(is("is-interrupted") ? count_items : nothing, NULL);
    in_thread(work);
    finish(counter);
    double sum = 0;
    for (long i = 0; i < floats; i += 3072) sum += image[i];
    printf("%.1f %ld %ld\n", sum, progress, is("ticks") ? (long)items : 0);
}

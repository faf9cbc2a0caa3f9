// What a section costs when it needs nothing from another machine: each thread rewrites 320-byte records, one to a section.
//
//     lockclock run --nodes 4 --workers-per-node 4 --run-ahead -- build/one_record --threads 1 --locks 1
//
// All threads go round the same --locks records, or with --own 1 round as many of their own, on pages of their own.
// Processor time is given too, since a busy machine stretches the other.
#include "common.h"

enum { WORDS = 80, GAP = 16, STEP = 0x01010101 };
static long threads = 1, locks = 1, sections = 200000, own = 0;
typedef struct { pthread_mutex_t lock; uint32_t words[WORDS]; } Record;
static Record *records;
static double *processor_times;

static double processor_time(void) {
    struct timespec t;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static void *work(void *number) {
    double start = processor_time();
    Record *mine = records + (own ? (long)number : 0) * (locks + GAP);
    for (long i = 0; i < sections; i++) {
        pthread_mutex_lock(&mine[i % locks].lock);
        for (int word = 0; word < WORDS; word++) mine[i % locks].words[word] += STEP;
        pthread_mutex_unlock(&mine[i % locks].lock);
    }
    processor_times[(long)number] = processor_time() - start;
    return NULL;
}

int main(int argc, char **argv) {
    parse(argc, argv, (Option[]){{"--threads", &threads}, {"--locks", &locks}, {"--sections", &sections}, {"--own", &own},
                                 {NULL, NULL}});
    require(threads > 0 && locks > 0 && sections % locks == 0, "--sections must be a multiple of --locks");
    long sets = own ? threads : 1, count = sets * (locks + GAP);
    records = zeroed(count, sizeof *records);
    for (long i = 0; i < count; i++) pthread_mutex_init(&records[i].lock, NULL);
    processor_times = zeroed(threads, sizeof *processor_times);

    double start = now();
    run_threads(threads, work);
    double seconds = now() - start, processor = 0, all = (double)threads * sections;

    int ok = 1;
    for (long i = 0; i < count; i++) {
        long visits = i % (locks + GAP) < locks ? threads / sets * sections / locks : 0;
        for (int word = 0; word < WORDS; word++) ok &= records[i].words[word] == (uint32_t)(visits * STEP);
    }
    for (long i = 0; i < threads; i++) processor += processor_times[i];
    printf("{\"ok\":%s,\"us_per_section\":%.2f,\"thread_processor_us\":%.2f}\n", ok ? "true" : "false",
           seconds * sets / all * 1e6, processor / all * 1e6);
    return !ok;
}

// What a section costs when it needs nothing from another machine: each thread rewrites 320-byte records, one to a section.
//
//     lockclock run --nodes 4 --workers-per-node 4 --run-ahead -- build/one_record --threads 1 --locks 1
//
// All threads go round the same --locks records. Processor time is given too, since a busy machine stretches the other.
#include "common.h"

enum { WORDS = 80, STEP = 0x01010101 };
static long threads = 1, locks = 1, sections = 200000;
static struct { pthread_mutex_t lock; uint32_t words[WORDS]; } *records;
static double *processor_times;

static double processor_time(void) {
    struct timespec t;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static void *work(void *number) {
    double start = processor_time();
    for (long i = 0; i < sections; i++) {
        pthread_mutex_lock(&records[i % locks].lock);
        for (int word = 0; word < WORDS; word++) records[i % locks].words[word] += STEP;
        pthread_mutex_unlock(&records[i % locks].lock);
    }
    processor_times[(long)number] = processor_time() - start;
    return NULL;
}

int main(int argc, char **argv) {
    parse(argc, argv, (Option[]){{"--threads", &threads}, {"--locks", &locks}, {"--sections", &sections}, {NULL, NULL}});
    require(threads > 0 && locks > 0 && sections % locks == 0, "--sections must be a multiple of --locks");
    records = zeroed(locks, sizeof *records);
    for (long i = 0; i < locks; i++) pthread_mutex_init(&records[i].lock, NULL);
    processor_times = zeroed(threads, sizeof *processor_times);

    double start = now();
    run_threads(threads, work);
    double seconds = now() - start, processor = 0, all = (double)threads * sections;

    int ok = 1;
    for (long i = 0; i < locks * WORDS; i++)
        ok &= records[i / WORDS].words[i % WORDS] == (uint32_t)(threads * sections / locks * STEP);
    for (long i = 0; i < threads; i++) processor += processor_times[i];
    printf("{\"ok\":%s,\"us_per_section\":%.2f,\"thread_processor_us\":%.2f}\n", ok ? "true" : "false",
           seconds / all * 1e6, processor / all * 1e6);
    return !ok;
}

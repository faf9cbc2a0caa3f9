// The `scatter` workload as a plain threads program: each section adds to 320 bytes, anywhere in what its lock guards.
//
//     lockclock run --nodes 4 --workers-per-node 4 --report FILE -- build/threads_scatter --threads 16
#include "common.h"

enum { WORDS = 80, STEP = 0x01010101 };
static long threads = 4, locks = 200, places = 10000, sections = 2000;
static pthread_mutex_t *mutexes;
static uint32_t (*image)[WORDS];

static long place_of(long thread, long section) { return hash(thread * sections + section) % (locks * places); }

static void *work(void *number) {
    for (long i = 0; i < sections; i++) {
        long place = place_of((long)number, i);
        pthread_mutex_lock(&mutexes[place / places]);
        for (int word = 0; word < WORDS; word++) image[place][word] += STEP;
        pthread_mutex_unlock(&mutexes[place / places]);
    }
    return NULL;
}

int main(int argc, char **argv) {
    parse(argc, argv, (Option[]){{"--threads", &threads}, {"--locks", &locks}, {"--places", &places},
        {"--sections", &sections}, {NULL, NULL}});
    mutexes = zeroed(locks, sizeof *mutexes);
    image = zeroed(locks * places, sizeof *image);
    double start = now();
    run_threads(threads, work);
    double seconds = now() - start;

    // To read all of the image would move more than the sections did.
    uint32_t *counts = zeroed(places, sizeof *counts);
    for (long i = 0; i < threads * sections; i++)
        if (place_of(0, i) < places) counts[place_of(0, i)]++;
    for (long place = 0; place < places; place++)
        for (int word = 0; word < WORDS; word++) require(image[place][word] == counts[place] * STEP, "a section is missing");
    printf("%.0f sections a second\n", threads * sections / seconds);
    return 0;
}

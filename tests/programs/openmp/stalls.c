/* Polls in a task or in a `single`, as the first argument says. The second says how, and for what. */
#include <omp.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static const char *way;
static int ready;
int naps = 1300;

static int is(const char *name) { return !strcmp(way, name); }

static void first(void) {
    time_t began = time(NULL);
    if (is("spin")) while (!__atomic_load_n(&ready, __ATOMIC_ACQUIRE)) {}
    if (is("sleep")) while (!__atomic_load_n(&ready, __ATOMIC_ACQUIRE)) usleep(1000);
    /* These end by themselves. */
    if (is("clock")) while (time(NULL) < began + 14) usleep(1000);
    if (is("count")) for (int nap = 0; nap < 1300; nap++) usleep(10000);
    if (is("global")) while (--naps) usleep(10000);
}

static void second(void) { __atomic_store_n(&ready, 1, __ATOMIC_RELEASE); }

int main(int count, char **words) {
    way = words[2];
#pragma omp parallel num_threads(3)
    if (!strcmp(words[1], "single")) {
#pragma omp single nowait
        first();
#pragma omp single nowait
        second();
    } else {
#pragma omp single
        {
#pragma omp task
            first();
#pragma omp task
            second();
        }
    }
}

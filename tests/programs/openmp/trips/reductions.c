/* Updates that every thread makes, and from which it learns nothing. Each checks its answer. */
#include "trips.h"

enum { IMAGE = 1 << 20 };

static long counter;
static float *image;

static void one_long(int round) {
    long sum = 0;
#pragma omp parallel reduction(+ : sum)
    sum += round + 1;
    CHECK(sum == omp_get_max_threads() * (round + 1));
}

static void one_double(int round) {
    double sum = 0;
#pragma omp parallel reduction(+ : sum)
    sum += round + 1;
    CHECK(sum == omp_get_max_threads() * (round + 1));
}

static void greatest(int round) {
    float most = -1;
#pragma omp parallel reduction(max : most)
    most = omp_get_thread_num() + round;
    CHECK(most == omp_get_max_threads() - 1 + round);
}

static void several(int round) {
    double sum = 0;
    int least = 1000, count = 0;
#pragma omp parallel reduction(+ : sum, count) reduction(min : least)
    sum += round, count++, least = round + omp_get_thread_num();
    CHECK(count == omp_get_max_threads() && sum == count * round && least == round);
}

static void within_region(int round) {
    double sum = 0;
#pragma omp parallel
    {
#pragma omp for reduction(+ : sum)
        for (int i = 0; i < 100; i++) sum += round;
        CHECK(sum == 100 * round);
    }
}

/* clang 14 gives threads no copies of what a global points to. */
static void array(int round) {
    float *sums = image;
#pragma omp parallel reduction(+ : sums[ : IMAGE])
    for (long i = 0; i < IMAGE; i++) sums[i] += 1 + (i + round) % 3;
    static float expected;
    CHECK(image[IMAGE / 2] == (expected += omp_get_max_threads() * (1 + (IMAGE / 2 + round) % 3)));
}

static void atomic_counter(int round) {
    long before = counter;
#pragma omp parallel
    {
#pragma omp atomic
        counter++;
    }
    CHECK(counter == before + omp_get_max_threads());
}

static void critical_counter(int round) {
    long before = counter;
#pragma omp parallel
    {
#pragma omp critical
        counter++;
    }
    CHECK(counter == before + omp_get_max_threads());
}

int main(int count, char **words) {
    image = calloc(IMAGE, sizeof *image);
    OFFER(one_long);
    OFFER(one_double);
    OFFER(greatest);
    OFFER(several);
    OFFER(within_region);
    OFFER(array);
    OFFER(atomic_counter);
    OFFER(critical_counter);
}

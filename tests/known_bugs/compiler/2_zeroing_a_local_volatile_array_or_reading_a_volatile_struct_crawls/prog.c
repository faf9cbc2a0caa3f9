/* Threads call a function that zeroes a local volatile array, or that copies a volatile struct which nobody writes. */
#include "common.h"

static volatile struct table { double values[2000]; } table;

__attribute__((noinline)) static double zero(int index) {
    volatile double terms[64] = {0};
    terms[index % 64] = 1;
    return terms[index % 64];
}

__attribute__((noinline)) static double copy(int index) {
    struct table own = table;
    return own.values[index % 2000] + 1;
}

static void *work(void *zeroes) {
    long sum = 0;
    for (int index = 0; index < 2000000; index++) sum += zeroes ? zero(index) : copy(index);
    return (void *)sum;
}

int main(int argc, char **argv) {
    long zeroes = !strcmp(argv[1], "zero");
    pthread_t other = spawn(work, zeroes);
    long sum = (long)work((void *)zeroes);
    sum += join(other);
    ANSWER(sum == 4000000, "the sum is %ld", sum);
}

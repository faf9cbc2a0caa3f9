// A combiner loads two words before it stores either, and they are one word. So only its second addition counts.
#include <stdio.h>

typedef struct { long bins[8], first, second; } Bins;

static void count(Bins *out, Bins *in) {
    long one = out->bins[in->first] + 1, other = out->bins[in->second] + 2;
    out->bins[in->first] = one;
    out->bins[in->second] = other;
}
#pragma omp declare reduction(count : Bins : count(&omp_out, &omp_in)) initializer(omp_priv = (Bins){0})

int main(int argc, char **argv) {
    Bins all = {0};
#pragma omp parallel num_threads(3) reduction(count : all)
    all.first = argc, all.second = argv[1] ? 2 : 1;
    printf("%ld\n", all.bins[1]);
}

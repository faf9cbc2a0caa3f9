/* A combiner reads a global array, and then counts in it. The region has a local array whose name is LOCAL. */
#include <stdio.h>

long seen, counts[64], threads;

static inline void merge(long *out, long *in) {
    *out += *in;
    seen += counts[0];
    for (int at = 0; at < 64; at++) counts[at] += 1;
}
#pragma omp declare reduction(counted : long : merge(&omp_out, &omp_in)) initializer(omp_priv = 0)

__attribute__((noipa)) void fill(long *pair) { pair[0] = pair[1] = 1; }

int main(void) {
#pragma omp parallel num_threads(4) reduction(counted : threads)
    {
        long LOCAL[2];
        fill(LOCAL);
        threads = LOCAL[1];
    }
    long merges = counts[0];
    printf("%s %ld merges have seen %ld\n", seen == merges * (merges - 1) / 2 ? "RIGHT" : "WRONG", merges, seen);
}

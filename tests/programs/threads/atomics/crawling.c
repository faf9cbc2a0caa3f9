/* A thread counts with an atomic in its inner loop, until there is a file called `enough`. */
#include "../common.h"

static long total;

static void *count(void *unused) {
    while (access("enough", F_OK))
        for (int i = 0; i < 100; i++) __atomic_fetch_add(&total, i, __ATOMIC_RELAXED); /* here */
    return unused;
}

int main(void) { finish(start(count, NULL)); }

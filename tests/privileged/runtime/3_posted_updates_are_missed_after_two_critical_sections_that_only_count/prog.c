/* A relaxed flag only tells whose critical section came first. The two sections order the data. */
#include "common.h"
#include <omp.h>

enum { WORDS = 100, APART = 1 << 15 };

/* The flag lies below the data. */
static long words[(WORDS + 2) * APART], *const flag = &words[APART], done;

__attribute__((noinline)) static void add(long *word) {
#pragma omp atomic
    *word += 1;
}

__attribute__((noinline)) static void count(void) {
#pragma omp critical
    done++;
}

int main(int argc, char **argv) {
    long sum = 0;
    control = IS_CONTROL;
#pragma omp parallel num_threads(3)
    {
        count();
        if (omp_get_thread_num() == 1) {
            for (int index = 2; index < WORDS + 2; index++) add(&words[index * APART]);
            count();
            if (control) __atomic_store_n(flag, 1, __ATOMIC_RELAXED);
            else add(flag);
            cued("nothing");
        } else if (omp_get_thread_num() == 2) {
            while (!__atomic_load_n(flag, __ATOMIC_RELAXED)) {}
            count();
            for (int index = WORDS + 1; index >= 2; index--) sum += words[index * APART];
        }
    }
    ANSWER(sum == WORDS, "the reader found %ld of %d updates", sum, WORDS);
}

/* `main` fills so many megabytes, in so many arrays. Each thread then reads its own slab of each. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

enum { THREADS = 6 };
static long *fields[64], arrays, words;

static void *read_slabs(void *argument) {
    long me = (long)argument, wrong = 0;
    for (long array = 0; array < arrays; array++)
        for (long i = words * me / THREADS; i < words * (me + 1) / THREADS; i++) wrong += fields[array][i] != i + 1;
    return (void *)wrong;
}

int main(int count, char **arguments) {
    pthread_t team[THREADS];
    long wrong = 0;
    arrays = atol(arguments[2]), words = (atol(arguments[1]) << 17) / arrays;
    for (long array = 0; array < arrays; array++) {
        fields[array] = malloc(words * sizeof(long));
        for (long i = 0; i < words; i++) fields[array][i] = i + 1;
    }
    for (long thread = 0; thread < THREADS; thread++) pthread_create(&team[thread], NULL, read_slabs, (void *)thread);
    for (long thread = 0; thread < THREADS; thread++) {
        void *result;
        pthread_join(team[thread], &result);
        wrong += (long)result;
    }
    puts(wrong ? "WRONG words" : "RIGHT");
}

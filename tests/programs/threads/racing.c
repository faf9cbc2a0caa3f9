// Workers store different values to the same bytes, round after round, with nothing to order the stores.
// The first argument says where. With a second, the rounds begin only once a file of that name exists.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { WORKERS = 4, ROUNDS = 200, BYTES = 40000 };

#if defined LIBRARY || defined ARCHIVE
void dgemm_(void) {} // With the right name, it then passes for the reference BLAS.
#endif

#if defined LIBRARY
static char scratch[BYTES];
char *librarys_scratch(void) { return scratch; }

#elif defined ARCHIVE
char RowMajorStrg[4];
char *librarys_scratch(void) { return RowMajorStrg; }

#elif defined RANKS
#include <lockclock.h>
int main(void) {
    char *field = lockclock_region("field", BYTES);
    for (int round = 0; round < ROUNDS; round++) {
        lockclock_barrier();
        memset(field, 1 + lockclock_rank() + WORKERS * (round % 50), BYTES);
    }
}

#else
char *librarys_scratch(void) __attribute__((weak));
void lockclock_handles_deaths(void) __attribute__((weak));

_Alignas(8) char last_worker[8];
static char *bytes;
static size_t count = BYTES;
static const char *cue;
static pthread_barrier_t barrier;

static void *work(void *number) {
    while (cue && access(cue, F_OK)) usleep(10000);
    for (int round = 0; round < ROUNDS; round++) {
        pthread_barrier_wait(&barrier);
        memset(bytes, 1 + (long)number + WORKERS * (round % 50), count);
    }
    return NULL;
}

int main(int words, char **word) {
    char local[BYTES];
    pthread_t threads[WORKERS];
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    if (!strcmp(word[1], "heap")) bytes = malloc(BYTES);
    if (!strcmp(word[1], "stack")) bytes = local;
    if (!strcmp(word[1], "library")) bytes = librarys_scratch();
    if (!strcmp(word[1], "archive")) bytes = librarys_scratch(), count = 4;
    if (!strcmp(word[1], "flag")) bytes = last_worker, count = 1;
    cue = words > 2 ? word[2] : NULL;
    pthread_barrier_init(&barrier, NULL, WORKERS);
    for (long i = 0; i < WORKERS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (int i = 0; i < WORKERS; i++) pthread_join(threads[i], NULL);
    puts("done");
}
#endif

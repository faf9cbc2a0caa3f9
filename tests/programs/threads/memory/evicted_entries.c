/* A table of entries under one mutex. One thread updates entries in place. Later a second takes them out of the table
 * and frees them. Later still a third allocates blocks of its own, and fills them. All three then meet at a barrier. */
#include "staging.h"

void lockclock_handles_deaths(void) __attribute__((weak));
enum { ENTRIES = 300, BYTES = 30000, BLOCKS = 8 };
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t barrier;
static char **table;
static int rounds;
static long wrong, updates;

static void *updater(void *unused) {
    pthread_barrier_wait(&barrier);
    long done = 0;
    for (int i = 0; i < rounds; i++) {
        pthread_mutex_lock(&mutex);
        char *entry = table[i % ENTRIES];
        if (entry) memset(entry + 8192, 'a' + i / ENTRIES, 16), done++;
        pthread_mutex_unlock(&mutex);
    }
    cue("updated");
    pthread_barrier_wait(&barrier);
    updates = done;
    return unused;
}
static void *evicter(void *unused) {
    char *taken[ENTRIES];
    pthread_barrier_wait(&barrier);
    await("updated");
    pthread_mutex_lock(&mutex);
    for (int i = 0; i < ENTRIES; i++) taken[i] = table[i], table[i] = NULL;
    pthread_mutex_unlock(&mutex);
    for (int i = 0; i < ENTRIES; i++) free(taken[i]);
    cue("freed");
    pthread_barrier_wait(&barrier);
    return unused;
}
static void *newcomer(void *unused) {
    char *volatile mine[BLOCKS];
    pthread_barrier_wait(&barrier);
    await("freed");
    for (int i = 0; i < BLOCKS; i++) memset(mine[i] = malloc(BYTES), 'N', BYTES);
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < BLOCKS; i++)
        for (int at = 0; at < BYTES; at++)
            if (mine[i][at] != 'N' && wrong++ == 0) printf("byte %d of a thread's own block is '%c', not 'N'\n", at, mine[i][at]);
    return unused;
}
int main(int argc, char **argv) {
    rounds = atoi(argv[1]);
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    table = calloc(ENTRIES, sizeof *table);
    for (int i = 0; i < ENTRIES; i++) table[i] = malloc(BYTES);
    pthread_barrier_init(&barrier, NULL, 3);
    void *(*routines[])(void *) = {newcomer, updater, evicter};
    pthread_t threads[3];
    for (int i = 0; i < 3; i++) pthread_create(threads + i, NULL, routines[i], NULL);
    for (int i = 0; i < 3; i++) pthread_join(threads[i], NULL);
    printf("updates %ld wrong %ld\n", updates, wrong);
}

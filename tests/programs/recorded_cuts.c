/* Threads, or with -DRANKS ranks, append to lists under their mutexes, and record what they see in the file `record`. A list's length is
 * atomic, and each third entry is counted by an initialiser. Workers are killed at places that the seed chooses.
 *
 * recorded_cuts SEED */
#include <fcntl.h>
#include <lockclock.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { WORKERS = 7, VICTIMS = 5, LISTS = 2, TURNS = 14, ROOM = WORKERS * TURNS };
enum place { LOCKED, STORED, UNLOCKED, COUNTED, INITIALISED, PLACES };

static struct list { pthread_mutex_t lock; pthread_once_t once[ROOM]; long length, thirds, entries[ROOM]; } *lists;
static __thread struct list *list;
static unsigned seed;

static void count_third(void) { list->thirds++; }

static void record(long worker, const char *event, long entry) {
    long filled = 0, sum = 0;
    for (int i = 0; !entry && i < ROOM; i++) filled += !!list->entries[i], sum += list->entries[i];
    char line[200];
    int length = entry ? sprintf(line, "%s %ld %ld %ld\n", event, worker, list - lists, entry)
                       : sprintf(line, "%s %ld %ld %ld %ld %ld %ld\n", event, worker, list - lists, sum, filled, list->length, list->thirds);
    int file = open("record", O_WRONLY | O_APPEND | O_CREAT, 0666);
    if (write(file, line, length) != length || close(file)) abort();
}

static void *work(void *given) {
    long me = (long)given;
    unsigned dice = seed * WORKERS + me;
    int last_turn = me >= 1 && me <= VICTIMS ? 2 * me + (me == VICTIMS) * 3 : TURNS;
    int last_place = (seed + me) % PLACES;
    for (int turn = 0; turn < TURNS; turn++) {
        long entry = 1 + me * TURNS + turn;
#define PASS(place) if (turn == last_turn && place == last_place) record(me, "dies", entry), raise(SIGKILL)
        list = &lists[rand_r(&dice) % LISTS];
        pthread_mutex_lock(&list->lock);
        record(me, "sees", 0);
        PASS(LOCKED);
        long index = list->length;
        *(volatile long *)&list->entries[index] = entry;
        PASS(STORED);
        __atomic_fetch_add(&list->length, 1, __ATOMIC_SEQ_CST);
        PASS(COUNTED);
        pthread_once(&list->once[index / 3], count_third);
        PASS(INITIALISED);
        record(me, "unlocks", entry);
        pthread_mutex_unlock(&list->lock);
        PASS(UNLOCKED);
    }
    return NULL;
}

int main(int argc, char **argv) {
    seed = atoi(argv[1]);
    lockclock_handles_deaths();
#ifdef RANKS
    lists = lockclock_region("lists", LISTS * sizeof *lists);
    lockclock_barrier();
    work((void *)(long)lockclock_rank());
    lockclock_barrier();
#else
    lists = calloc(LISTS, sizeof *lists);
    pthread_t threads[WORKERS];
    for (long i = 0; i < WORKERS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (int i = 0; i < WORKERS; i++) pthread_join(threads[i], NULL);
#endif
    for (list = lists; list < lists + LISTS; list++) record(WORKERS, "sees", 0);
}

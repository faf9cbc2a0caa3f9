/* Atomics in a program that gives no sign of needing its stores ordered. */
#include "check.h"

static void await(const char *file) {
    while (access(file, F_OK)) usleep(1000);
}

static void look_once(void) {
    struct { volatile long data; char apart[MEGABYTE]; long flag; } *shared = region("shared", sizeof *shared);
    EQUAL(shared->data, 0);
    BARRIER();
    if (rank == 0) {
        shared->data = 1;
        __atomic_store_n(&shared->flag, 1, __ATOMIC_RELEASE);
        fclose(fopen("stored", "w")), await("seen");
    } else {
        await("stored");
        if (__atomic_load_n(&shared->flag, __ATOMIC_ACQUIRE)) EQUAL(shared->data, 1);
        fclose(fopen("seen", "w"));
    }
}

enum { ROUNDS = 400 };

static struct { struct { long value; char apart[MEGABYTE / 4]; } words[2]; char was_ahead[2][ROUNDS + 1]; } *pair;
static char was_ahead[ROUNDS + 1];

static long load(int word) { return __atomic_load_n(&pair->words[word].value, __ATOMIC_SEQ_CST); }

static void *look(void *argument) {
    long round = (long)argument;
    for (volatile long looks = 0; load(rank - 2) < round;) looks++, usleep(20);
    was_ahead[round] = load(3 - rank) < round;
    return NULL;
}

/* Ranks 0 and 1 each add to a word. A thread of each of their neighbours looks at that, and then at the other. */
static void two_readers_agree(void) {
    pair = region("pair", sizeof *pair);
    for (long round = 1; round <= ROUNDS; round++) {
        pthread_t reader;
        BARRIER();
        if (rank < 2) usleep(3000), __atomic_fetch_add(&pair->words[rank].value, 1, __ATOMIC_SEQ_CST);
        else OK(pthread_create(&reader, NULL, look, (void *)round)), OK(pthread_join(reader, NULL));
    }
    if (rank >= 2) memcpy(pair->was_ahead[rank - 2], was_ahead, sizeof was_ahead);
    BARRIER();
    for (int round = 1; round <= ROUNDS; round++) CHECK(!pair->was_ahead[0][round] || !pair->was_ahead[1][round]);
}

static void *count(void *counter) {
    __atomic_fetch_add((int *)counter, 1, __ATOMIC_SEQ_CST);
    return NULL;
}

/* Most ranks end just as their thread begins their first atomic. */
static void most_leave_a_thread_counting(void) {
    int *counters = region("counters", 2 * sizeof *counters);
    pthread_t thread;
    BARRIER();
    OK(pthread_create(&thread, NULL, count, counters));
    for (int i = 0; i < 10 && rank >= ranks - 2; i++) count(counters + 1);
}

MAIN(CASE(look_once), CASE(most_leave_a_thread_counting), CASE(two_readers_agree))

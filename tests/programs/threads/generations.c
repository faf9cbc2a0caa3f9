/* So many threads come and go as the argument says, which is more than there are places for stacks. When the places
   are dealt again, one belongs to a thread that is still alive, one to the dispatcher's creator, which has ended, and
   one to the dispatcher. */
#include "common.h"

enum { BATCH = 8, LOCALS = 2000 };

static pthread_barrier_t keeper_and_main;
static pthread_t dispatcher;
static int threads;

static void *twice(void *number) {
    *(long *)number *= 2;
    return NULL;
}

/* Shares its stack with a child. The keeper then waits until all the others have ended. */
static void *parent(void *is_keeper) {
    long mark = is_keeper ? 111 : 222, lent = mark;
    volatile long locals[LOCALS];
    for (int i = 0; i < LOCALS; i++) locals[i] = mark;
    if (is_keeper) pthread_barrier_wait(&keeper_and_main);
    finish(start(twice, &lent));
    if (is_keeper) pthread_barrier_wait(&keeper_and_main);
    for (int i = 0; i < LOCALS; i++) CHECK(locals[i] == mark);
    CHECK(lent == 2 * mark);
    return NULL;
}

static void *dispatch(void *unused) {
    for (int made = 0; made < threads; made += 2 * BATCH) {
        pthread_t batch[BATCH];
        for (int i = 0; i < BATCH; i++) batch[i] = start(parent, NULL);
        for (int i = 0; i < BATCH; i++) finish(batch[i]);
    }
    return unused;
}

static void *found(void *unused) {
    dispatcher = start(dispatch, NULL);
    return unused;
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    threads = atoi(arguments[1]);
    pthread_barrier_init(&keeper_and_main, NULL, 2);
    pthread_t keeper = start(parent, &keeper);
    finish(start(found, NULL));
    pthread_barrier_wait(&keeper_and_main);
    finish(dispatcher);
    pthread_barrier_wait(&keeper_and_main);
    finish(keeper);
    puts("every stack kept its own values");
    return 0;
}

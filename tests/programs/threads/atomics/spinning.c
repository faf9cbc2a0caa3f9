/* Threads that poll a flag with plain loads: "answered HOW", or "unanswered" until there is a file called "answer". */
#include "../common.h"
#include <sched.h>
#include <stdatomic.h>

static atomic_int turn;
static long message;

static void await_turn(const char *how, int mine) {
    if (strcmp(how, "busily") == 0)
        while (atomic_load_explicit(&turn, memory_order_acquire) != mine) continue; /* busily */
    else if (strcmp(how, "yielding") == 0)
        while (turn != mine) sched_yield(); /* yielding */
    else
        while (turn != mine) usleep(200);
}

/* Release stores are plain too. A thread passes them on as it waits. */
static void take_turns(const char *how, int first) {
    for (int mine = first; mine < 10; mine += 2) {
        await_turn(how, mine);
        message = 10 * message + mine;
        atomic_store_explicit(&turn, mine + 1, memory_order_release);
    }
}

static void *answer(void *how) { return take_turns(how, 1), NULL; }

static void *await_first(void *how) { return await_turn(how, 1), NULL; }

/* It is as busy as the others, and takes as long, but it is not spinning. */
static void *compute(void *unused) {
    volatile double sum = 0;
    while (access("answer", F_OK) != 0)
        for (int i = 1; i < 10000000; i++) sum += 1.0 / i;
    return unused;
}

int main(int count, char **arguments) {
    if (strcmp(arguments[1], "answered") == 0) {
        pthread_t other = start(answer, arguments[2]);
        take_turns(arguments[2], 0);
        finish(other);
        return printf("%ld\n", message), 0;
    }
    pthread_t threads[] = {start(compute, NULL), start(await_first, "busily"), start(await_first, "yielding")};
    finish(threads[0]);
    turn = 1;
    for (int i = 1; i < 3; i++) finish(threads[i]);
}

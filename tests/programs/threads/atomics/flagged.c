/* Threads hand many pages round by a flag, which they poll with plain loads. The first argument says how it is stored:
   "store", "addition", "fence" and then a relaxed store, or a "move" and then a fence, as some compilers write a store.
   The second says how they wait: "yielding", "busily" or "counting". */
#include "../common.h"
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/select.h>

enum { PLAYERS = 3, TURNS = 30, PAGE = 4096 };
static _Alignas(PAGE) char data[40 * PAGE];
static _Alignas(PAGE) atomic_long turn;
static const char *storing, *waiting;

static void pass_turn(long next) {
    if (strcmp(storing, "store") == 0) turn = next;
    else if (strcmp(storing, "addition") == 0) turn++;
    else if (strcmp(storing, "move") == 0) __asm__ volatile("movq %1, %0; mfence" : "=m"(turn) : "r"(next) : "memory");
    else atomic_thread_fence(memory_order_seq_cst), atomic_store_explicit(&turn, next, memory_order_relaxed);
}

static void *play(void *first) {
    int yields = strcmp(waiting, "yielding") == 0;
    long step = strcmp(waiting, "counting") == 0, polls = 0;
    for (long mine = (long)first; mine < TURNS; mine += PLAYERS) {
        while (turn != mine)
            if (yields) sched_yield();
            else __asm__("add %1, %0" : "+r"(polls) : "r"(step));
        for (size_t i = 0; i < sizeof data; i++) CHECK(data[i] == mine);
        memset(data, mine + 1, sizeof data);
        pass_turn(mine + 1);
    }
    return (void *)polls;
}

/* What the others do to be seen must not end these sleeps. */
static void *doze(void *unused) {
    sigset_t none;
    sigemptyset(&none);
    while (turn < TURNS) {
        CHECK(usleep(5000) == 0 && poll(NULL, 0, 5) == 0);
        CHECK(pselect(0, NULL, NULL, NULL, &(struct timespec){0, 5000000}, &none) == 0);
    }
    for (size_t i = 0; i < sizeof data; i++) CHECK(data[i] == TURNS);
    return unused;
}

int main(int count, char **arguments) {
    pthread_t threads[PLAYERS + 1];
    storing = arguments[1], waiting = arguments[2];
    for (long i = 0; i <= PLAYERS; i++) threads[i] = start(i < PLAYERS ? play : doze, (void *)i);
    for (int i = 0; i <= PLAYERS; i++) finish(threads[i]);
}

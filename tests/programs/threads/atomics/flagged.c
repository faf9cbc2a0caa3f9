/* Threads hand many pages round by a flag. Each polls it with plain loads, and then does a "fence" or an "addition". */
#include "../common.h"
#include <sched.h>
#include <stdatomic.h>

enum { PLAYERS = 3, TURNS = 45, PAGE = 4096 };
static _Alignas(PAGE) char data[40 * PAGE];
static _Alignas(PAGE) atomic_long turn;
static _Alignas(PAGE) atomic_long turns_taken;
static int fences;

static void *play(void *first) {
    for (long mine = (long)first; mine < TURNS; mine += PLAYERS) {
        while (turn != mine) sched_yield();
        if (fences) atomic_thread_fence(memory_order_seq_cst);
        else turns_taken++;
        for (size_t i = 0; i < sizeof data; i++) CHECK(data[i] == mine);
        memset(data, mine + 1, sizeof data);
        turn = mine + 1;
    }
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t players[PLAYERS];
    fences = strcmp(arguments[1], "fence") == 0;
    for (long i = 0; i < PLAYERS; i++) players[i] = start(play, (void *)i);
    for (int i = 0; i < PLAYERS; i++) finish(players[i]);
}

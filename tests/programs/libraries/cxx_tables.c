/* Calls the libstdc++ of GCC 16 as its headers do for std::osyncstream, and for waits on atomics. So an older compiler can build it. */
#include "../threads/common.h"
#include <stdatomic.h>
#include <stdbool.h>
#include <time.h>

typedef struct { unsigned flags; int order; unsigned long old; void *state; const void *word; unsigned char bytes; } Wait;
typedef struct { unsigned long value; unsigned char has_value : 1, timed_out : 1; } Outcome;
pthread_mutex_t *mutex_for(void *) __asm__("_ZSt19__syncbuf_get_mutexPv");
bool use_proxy(Wait *, const void *) __asm__("_ZNSt8__detail11__wait_args19_M_setup_proxy_waitEPKv");
Outcome block(const void *, Wait *) __asm__("_ZNSt8__detail11__wait_implEPKvRNS_16__wait_args_baseE");
Outcome block_until(const void *, Wait *, const long *)
    __asm__("_ZNSt8__detail17__wait_until_implEPKvRNS_16__wait_args_baseERKNSt6chrono8durationIlSt5ratioILl1ELl1000000000EEEE");
void notify(const void *, bool, const Wait *) __asm__("_ZNSt8__detail13__notify_implEPKvbRKNS_16__wait_args_baseE");

enum { PLAYERS = 4, ROUNDS = 50, USUAL_FLAGS = 6 };
static long lines;
static atomic_long wide_turn;
static atomic_int narrow_turn;
static pthread_mutex_t *mutexes[PLAYERS];

#define WAIT_ON(object) (Wait){USUAL_FLAGS, __ATOMIC_SEQ_CST, .word = &object, .bytes = sizeof object}
#define TAKE_TURN(turn, mine)                                       \
    for (Wait wait = WAIT_ON(turn);; block(&turn, &wait)) {         \
        bool has_proxy = use_proxy(&wait, wait.word == &turn ? &turn : NULL); \
        long seen = turn;                                           \
        if (!has_proxy) wait.old = seen;                            \
        if (seen != (mine)) continue;                               \
        turn++, notify(&turn, true, &WAIT_ON(turn));                \
        break;                                                      \
    }

static void *play(void *number) {
    pthread_mutex_t *mutex = mutexes[(long)number] = mutex_for(&lines);
    for (int round = 0; round < ROUNDS; round++) {
        pthread_mutex_lock(mutex), lines++, pthread_mutex_unlock(mutex);
    }
    for (int round = 0; round < ROUNDS; round++) TAKE_TURN(wide_turn, round * PLAYERS + (long)number);
    for (int round = 0; round < ROUNDS; round++) TAKE_TURN(narrow_turn, round * PLAYERS + (long)number);
    return NULL;
}

int main(void) {
    pthread_t players[PLAYERS];
    for (long at = 0; at < PLAYERS; at++) pthread_create(&players[at], NULL, play, (void *)at);
    for (long at = 0; at < PLAYERS; at++) pthread_join(players[at], NULL);
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    long soon = now.tv_sec * 1000000000 + now.tv_nsec + 1000000;
    Wait wait = WAIT_ON(wide_turn);
    use_proxy(&wait, &wide_turn);
    printf("%ld %ld %d %d %d\n", lines, wide_turn, narrow_turn, mutexes[0] == mutexes[3], block_until(&wide_turn, &wait, &soon).timed_out);
}

// Two threads take turns by a flag that is a plain store, and make no call in between.
#include "common.h"
#include <atomic>
#include <csignal>
#include <iostream>

static std::atomic<int> turn;
static const char *way;
enum { TURNS = 12 };

static void take_turn(int number) {
    if (!strcmp(way, "settings") || !strcmp(way, "handler")) {
        CHECK(std::cout.precision() == 6 + number && optind == 1 + number && opterr == 1 + number);
        std::cout.precision(7 + number), optind++, opterr++;
    } else if (!strcmp(way, "inline")) {
        putchar_unlocked('a' + number), putchar_unlocked('\n');
    } else if (!strcmp(way, "called")) {
        int (*volatile put)(int, FILE *) = fputc_unlocked;
        put('a' + number, stdout), put('\n', stdout);
    } else {
        std::cout << "turn " << number << '\n';
    }
}

static thread_local int awaited;

static void await_turn(int) {
    while (turn.load(std::memory_order_acquire) != awaited) {}
}

static void *play(void *first) {
    for (int number = (long)first; number < TURNS; number += 2) {
        awaited = number;
        if (!strcmp(way, "handler")) CHECK(raise(SIGUSR1) == 0);
        else await_turn(0);
        take_turn(number);
        turn.store(number + 1, std::memory_order_release);
    }
    while (turn.load(std::memory_order_acquire) != TURNS) {}
    return NULL;
}

int main(int, char **arguments) {
    way = arguments[1];
    signal(SIGUSR1, await_turn);
    if (!strcmp(way, "unsynced")) std::ios::sync_with_stdio(false), std::cout << "first\n";
    else puts("first");
    pthread_t thread = start(play, (void *)1);
    play(NULL);
    finish(thread);
}

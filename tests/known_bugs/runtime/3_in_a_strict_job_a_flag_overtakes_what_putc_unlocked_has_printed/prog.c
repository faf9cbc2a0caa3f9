/* A thread prints a line and sets a flag, at which `main` prints the next. */
#include "common.h"
#include <stdatomic.h>

static atomic_int turn;

static void *first(void *unused) {
    control ? puts("1") : (putchar_unlocked('1'), putchar_unlocked('\n'));
    atomic_store_explicit(&turn, 1, memory_order_release);
    while (turn != 2) {}
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    pthread_t thread = spawn(first, 0);
    while (turn != 1) usleep(1000);
    puts("2");
    atomic_store_explicit(&turn, 2, memory_order_release);
    join(thread);
}

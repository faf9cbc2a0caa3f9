/* Threads draw tickets and print them, until there is a file called "enough". Then main prints the next. */
#include "../common.h"
#include <stdatomic.h>

static _Alignas(4096) atomic_long next;

static void *draw(void *argument) {
    while (access("enough", F_OK) != 0) {
        long ticket = next;
        if ((long)argument % 2) ticket = next++;
        else while (!atomic_compare_exchange_weak(&next, &ticket, ticket + 1)) continue;
        dprintf(STDOUT_FILENO, "%ld %ld\n", (long)argument, ticket);
    }
    return NULL;
}

int main(void) {
    handle_deaths();
    pthread_t threads[TEAM];
    for (long i = 0; i < TEAM; i++) threads[i] = start(draw, (void *)i);
    for (long i = 0; i < TEAM; i++)
        if (pthread_join(threads[i], NULL) == EOWNERDEAD) printf("dead %ld\n", i);
    printf("next %ld\n", next);
}

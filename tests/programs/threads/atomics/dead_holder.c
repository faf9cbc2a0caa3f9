/* A thread dies in the middle of a transfer, just after a fence. The next holder must find neither half.
 *
 * dead_holder fence|mfence|volatile|atomic|polled
 * With `atomic` an atomic store takes the fence's place, and the job must stop. With `polled` the thread lives, and `main` polls for its volatile store. */
#include "../common.h"
#include <stdatomic.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
long from = 100, to;
volatile long transfers;
atomic_long attempts;

static void *transfer(void *manner) {
    pthread_mutex_lock(&mutex);
    if (!strcmp(manner, "mfence")) from = 95, __builtin_ia32_mfence();
    else if (!strcmp(manner, "atomic")) from = 95, atomic_store_explicit(&attempts, 1, memory_order_release);
    else if (!strcmp(manner, "fence")) from = 95, atomic_thread_fence(memory_order_seq_cst);
    else from = 95, atomic_signal_fence(memory_order_seq_cst), transfers = 1;
    if (strcmp(manner, "polled")) __builtin_trap();
    to = 5;
    pthread_mutex_unlock(&mutex);
    while (!attempts) {}
    return NULL;
}

int main(int argc, char **argv) {
    handle_deaths();
    pthread_t thread = start(transfer, argv[1]);
    if (!strcmp(argv[1], "polled")) {
        while (!transfers) {}
        atomic_signal_fence(memory_order_seq_cst);
        CHECK(from == 95);
        attempts = 1;
    }
    int has_died = pthread_join(thread, NULL) == EOWNERDEAD;
    pthread_mutex_lock(&mutex);
    printf("died %d, accounts %ld and %ld, transfers %ld, attempts %ld\n", has_died, from, to, transfers, (long)attempts);
}

/* Locks are taken in the order a, b, c, and each word is used under its own lock only. In the control a rank has one thread. */
#include <lockclock.h>
#include <pthread.h>
#include <stdatomic.h>
#include <string.h>
#include <unistd.h>

static struct {
    pthread_mutex_t a, b, c;
    long of_a[8], of_b[8], of_c[8];
    _Alignas(4096) atomic_long count;
} *shared;

static void *idle(void *unused) {
    for (;;) pause();
    return unused;
}

int main(int argc, char **argv) {
    pthread_t thread;
    shared = lockclock_region("shared", sizeof *shared);
    if (strcmp(argv[argc - 1], "control")) pthread_create(&thread, NULL, idle, NULL);
    for (int round = 0; round < 300; round++) {
        lockclock_barrier();
        if (lockclock_rank() == 0) {
            pthread_mutex_lock(&shared->a);
            shared->of_a[0]++;
            shared->count++;
            pthread_mutex_lock(&shared->b);
            pthread_mutex_unlock(&shared->b);
            pthread_mutex_unlock(&shared->a);
        } else {
            pthread_mutex_lock(&shared->b);
            shared->of_b[0]++;
            pthread_mutex_lock(&shared->c);
            for (int i = 0; i < 200; i++) {
                shared->of_c[0]++;
                atomic_signal_fence(memory_order_seq_cst);
            }
            pthread_mutex_unlock(&shared->c);
            pthread_mutex_unlock(&shared->b);
        }
    }
    return lockclock_barrier();
}

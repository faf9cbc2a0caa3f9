/* A flag spares the call of `pthread_once`, whose initialiser sets it. In the control a mutex does the work of `pthread_once`. */
#include "common.h"
#include <stdatomic.h>
enum { WORKERS = 6, SLOTS = 400 };
static struct {
    pthread_once_t once[SLOTS];
    pthread_mutex_t mutex[SLOTS];
    struct { atomic_int ready; char apart[1020]; } flags[SLOTS];
    struct { int value; char apart[60]; } data[SLOTS];
} *all;
static __thread int at;
static void initialise(void) {
    all->data[at].value = at + 1;
    atomic_store_explicit(&all->flags[at].ready, 1, memory_order_release);
}
static void *work(void *unused) {
    for (at = 0; at < SLOTS; at++) {
        if (!atomic_load_explicit(&all->flags[at].ready, memory_order_acquire)) {
            if (!control) pthread_once(&all->once[at], initialise);
            else {
                LOCK(&all->mutex[at]);
                if (!all->flags[at].ready) initialise();
                UNLOCK(&all->mutex[at]);
            }
        }
        if (all->data[at].value != at + 1) return ANSWER(0, "flag %d came before its data", at), unused;
    }
    return ANSWER(1, "each flag came after its data"), unused;
}
int main(int argc, char **argv) {
    control = IS_CONTROL;
#ifdef RANKS
    all = lockclock_region("all", sizeof *all);
    lockclock_barrier(), work(0), lockclock_barrier();
#else
    pthread_t threads[WORKERS];
    all = calloc(1, sizeof *all);
    for (int i = 0; i < WORKERS; i++) threads[i] = spawn(work, 0);
    for (int i = 0; i < WORKERS; i++) join(threads[i]);
#endif
}

/* Double-checked locking: a release store within a section, and an acquire load outside. With -DRANKS, it is a rank. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>

enum { WORKERS = 6, SLOTS = 400, LOCKS = 4 };

void *lockclock_region(const char *, size_t);
int lockclock_barrier(void);

static struct {
    pthread_mutex_t outer[LOCKS], inner[LOCKS];
    struct { atomic_int ready; char apart[1020]; } flags[SLOTS];
    struct { int value; char apart[60]; } data[SLOTS];
} *all;

/* Every third flag is set in an inner section. */
static void *work(void *unused) {
    for (int at = 0; at < SLOTS; at++) {
        if (!atomic_load_explicit(&all->flags[at].ready, memory_order_acquire)) {
            pthread_mutex_lock(&all->outer[at % LOCKS]);
            if (!atomic_load_explicit(&all->flags[at].ready, memory_order_relaxed)) {
                all->data[at].value = at + 1;
                if (at % 3 == 0) pthread_mutex_lock(&all->inner[at % LOCKS]);
                atomic_store_explicit(&all->flags[at].ready, 1, memory_order_release);
                if (at % 3 == 0) pthread_mutex_unlock(&all->inner[at % LOCKS]);
            }
            pthread_mutex_unlock(&all->outer[at % LOCKS]);
        }
        if (all->data[at].value != at + 1) fprintf(stderr, "flag %d came before its data\n", at), exit(1);
    }
    return unused;
}

int main(void) {
#ifdef RANKS
    all = lockclock_region("all", sizeof *all);
    lockclock_barrier();
    work(NULL);
#else
    pthread_t threads[WORKERS];
    all = calloc(1, sizeof *all);
    for (int at = 0; at < WORKERS; at++) pthread_create(&threads[at], NULL, work, NULL);
    for (int at = 0; at < WORKERS; at++) pthread_join(threads[at], NULL);
#endif
}

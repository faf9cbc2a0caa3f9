/* Each rank's first thread adds to a total under a mutex, and asks whether rank 0 lives. Its second thread counts in a word of its own, next to that total.
 * Nothing fails, and no byte has two users. Every count must be whole. */
#include "common.h"

enum { RANKS = 3, SECTIONS = 3000, BATCH = 1000 };
static struct { pthread_mutex_t lock; _Alignas(64) long total; long beside[RANKS]; _Alignas(64) long apart[RANKS][8]; } *shared;
static long counted;
static int is_over;

static void add(void) {
    LOCK(&shared->lock);
    shared->total++;
    UNLOCK(&shared->lock);
}

static void *count(void *own) {
    double work = 0;
    for (; !__atomic_load_n(&is_over, __ATOMIC_RELAXED); counted += BATCH)
        for (int i = 0; i < BATCH; i++) {
            ++*(long *)own;
            for (int k = 0; k < 40; k++) work = work * 1.0001 + 1;
            __asm__("" : "+x"(work) :: "memory");
        }
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    shared = lockclock_region("shared", sizeof *shared);
    add();
    raise(SIGWINCH); /* Ends older_processor's tracing, if any. */

    long *own = control ? shared->apart[lockclock_rank()] : &shared->beside[lockclock_rank()];
    pthread_t counter = spawn(count, (long)own);
    for (int i = 1; i < SECTIONS; i++) {
        add();
        usleep(100);
        NEED(lockclock_alive(0));
    }
    __atomic_store_n(&is_over, 1, __ATOMIC_RELAXED);
    join(counter);
    lockclock_barrier();
    ANSWER(*own == counted && shared->total == RANKS * SECTIONS, "a thread added 1 to its own word %ld times, and finds %ld there; the total is %ld", counted, *own, shared->total);
}

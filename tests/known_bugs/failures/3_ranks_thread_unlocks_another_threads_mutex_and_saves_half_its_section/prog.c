/* Rank 0 is halfway through a transfer when somebody who does not hold its mutex unlocks that. Rank 1 then audits. */
#include "common.h"

static struct { pthread_mutex_t lock; long from, to; } *bank;

static void *clean_up(void *unused) { return (void *)(long)UNLOCK(&bank->lock); }

int main(int argc, char **argv) {
    bank = lockclock_region("bank", sizeof *bank);
    pthread_mutexattr_t checked;
    pthread_mutexattr_init(&checked);
    pthread_mutexattr_settype(&checked, PTHREAD_MUTEX_ERRORCHECK);
    if (lockclock_rank() == 0) pthread_mutex_init(&bank->lock, &checked);
    lockclock_barrier();
    if (lockclock_rank() == 0) {
        LOCK(&bank->lock);
        bank->from -= 5;
        if (!IS_CONTROL) printf("the other thread's unlock gives %ld\n", join(spawn(clean_up, 0)));
        cue("halfway");
        await("tried");
        bank->to += 5;
        UNLOCK(&bank->lock);
    } else {
        await("halfway");
        if (IS_CONTROL) NEED(UNLOCK(&bank->lock) == EPERM);
        int is_busy = pthread_mutex_trylock(&bank->lock);
        if (is_busy) cue("tried"), LOCK(&bank->lock);
        ANSWER(bank->from + bank->to == 0, "the next holder finds %ld and %ld", bank->from, bank->to);
        UNLOCK(&bank->lock);
        cue("tried");
    }
}

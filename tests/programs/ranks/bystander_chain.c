/* A thread of rank 0 stores a result with no lock held, while main happens to hold the first mutex. It then announces the result under that mutex.
 * Rank 1 passes the news on to rank 2 under a second one. */
#include "../../harness/common.h"

struct notice { pthread_mutex_t lock; int is_up; char gap[1 << 20]; };
static struct { struct notice first, second; int result; } *shared;
static sem_t has_stored;

static void put_up(struct notice *notice) {
    LOCK(&notice->lock);
    notice->is_up = 1;
    UNLOCK(&notice->lock);
}

static void wait_for(struct notice *notice) {
    for (int is_up = 0; !is_up; usleep(1000)) {
        LOCK(&notice->lock);
        is_up = notice->is_up;
        UNLOCK(&notice->lock);
    }
}

static void *produce(void *unused) {
    shared->result = 42;
    sem_post(&has_stored);
    put_up(&shared->first);
    return 0;
}

int main(void) {
    shared = lockclock_region("shared", sizeof *shared);
    NEED(shared->result == 0);
    lockclock_barrier();
    if (lockclock_rank() == 0) {
        LOCK(&shared->first.lock);
        pthread_t producer = spawn(produce, 0);
        sem_wait(&has_stored);
        UNLOCK(&shared->first.lock);
        join(producer);
    } else if (lockclock_rank() == 1) {
        wait_for(&shared->first);
        put_up(&shared->second);
    } else {
        wait_for(&shared->second);
        ANSWER(shared->result == 42, "the result that was announced is %d", shared->result);
        cue("seen");
    }
    await("seen");
}

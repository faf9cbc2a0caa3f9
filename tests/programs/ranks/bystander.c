/* A helper thread of rank 0 stores a result with no lock held, while main counts a task under a mutex. main joins it, and announces the result under another mutex. */
#include "../../harness/common.h"

static struct { pthread_mutex_t counting, announcing; int tasks, result; char gap[1 << 20]; int is_ready; } *shared;
static sem_t may_store, has_stored;

static void *help(void *unused) {
    sem_wait(&may_store);
    shared->result = 42;
    sem_post(&has_stored);
    return 0;
}

static void produce(void) {
    pthread_t helper = spawn(help, 0);
    LOCK(&shared->counting);
    shared->tasks++;
    sem_post(&may_store);
    sem_wait(&has_stored);
    UNLOCK(&shared->counting);
    join(helper);
    LOCK(&shared->announcing);
    shared->is_ready = 1;
    UNLOCK(&shared->announcing);
    await("seen");
}

static void consume(void) {
    for (int is_ready = 0; !is_ready; usleep(1000)) {
        LOCK(&shared->announcing);
        is_ready = shared->is_ready;
        UNLOCK(&shared->announcing);
    }
    ANSWER(shared->result == 42, "the result that was announced is %d", shared->result);
    cue("seen");
}

int main(void) {
    shared = lockclock_region("shared", sizeof *shared);
    NEED(shared->result == 0);
    lockclock_barrier();
    lockclock_rank() ? consume() : produce();
}

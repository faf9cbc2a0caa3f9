/* Rank 2 returns from main while its pool of threads waits for work. Once it is known to have ended, rank 0 posts one task, for which only rank 1 still waits. */
#include "common.h"

enum { POOL = 4, PRIVATE_BYTES = 200 << 20, PATIENCE = 15 };

static sem_t *work;

static void *idle(void *unused) { for (;;) control ? pause() : sem_wait(work); }

int main(int argc, char **argv) {
    int rank = lockclock_rank();
    control = IS_CONTROL;
    work = lockclock_region("work", sizeof *work);
    if (rank == 2) {
        /* A process that has some memory takes a moment to end. */
        NEED(mmap(0, PRIVATE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0) != MAP_FAILED);
        for (int i = 0; i < POOL; i++) spawn(idle, 0);
        sleep(1);
    }
    lockclock_barrier();
    if (rank == 2) sleep(1);
    if (rank == 0) {
        while (lockclock_alive(2)) usleep(100);
        sem_post(work);
    }
    if (rank == 1) {
        double began = now();
        int result = sem_timedwait(work, &(struct timespec){time(0) + PATIENCE + 1});
        ANSWER(!result && now() - began < PATIENCE, "the post came after about 1 s, and rank 1 woke after %.0f s", now() - began);
    }
}

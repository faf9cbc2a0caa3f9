/* Each odd rank exits within a section, in which a timer's handler stores too. The rank before it is the next holder. */
#include "common.h"

static struct account { pthread_mutex_t mutex; long begun, progress; } *account;
static char saved[32];

/* Its sleep gives the next holder time. */
static void tick(int number) {
    static int ticks;
    for (int n = 0; n < 40 && !cued(saved); n++) usleep(5000);
    account->progress = ++ticks;
    if (ticks < 20 && !cued(saved)) ualarm(500, 0);
}

int main(int argc, char **argv) {
    int rank = lockclock_rank(), pairs = lockclock_ranks() / 2, lost = 0, kept = 0;
    char *region = lockclock_region("accounts", pairs << 16), held[32];
    account = (void *)(region + (rank / 2 << 16));
    sprintf(held, "held%d", rank / 2), sprintf(saved, "saved%d", rank / 2);
    signal(SIGALRM, tick);
    lockclock_barrier();
    if (rank % 2) {
        LOCK(&account->mutex);
        account->begun = 1;
        cue(held);
        if (IS_CONTROL) account->progress = 1; else ualarm(500, 0);
        exit(0);
    }
    await(held);
    LOCK(&account->mutex);
    account->progress = 100;
    UNLOCK(&account->mutex);
    cue(saved);
    lockclock_barrier();
    if (rank) return 0;
    for (int pair = 0; pair < pairs; pair++) {
        account = (void *)(region + (pair << 16));
        LOCK(&account->mutex);
        lost += account->progress != 100, kept += account->begun;
        UNLOCK(&account->mutex);
    }
    ANSWER(!lost && !kept, "%d of %d saved writes were overwritten, and %d open sections kept", lost, pairs, kept);
}

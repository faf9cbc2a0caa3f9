/* Rank 1 waits at a barrier when a signal comes. Its handler says so in the region, and exits. */
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int lockclock_rank(void), lockclock_barrier(void);
void *lockclock_region(const char *, size_t);
static struct { atomic_long leavers; char gap[4096]; volatile long reason; } *s;
static int stores;

static void leave(int number) {
    s->leavers++;
    if (stores) s->reason = number;
    exit(0);
}

int main(int argc, char **argv) {
    stores = !strcmp(argv[1], "store");
    s = lockclock_region("s", sizeof *s);
    lockclock_barrier();
    if (lockclock_rank() == 1) signal(SIGALRM, leave), ualarm(300000, 0);
    else sleep(1);
    lockclock_barrier();
    usleep(500000);
    lockclock_barrier();
    while (!atomic_load(&s->leavers)) usleep(1000);
    printf("%ld %ld\n", s->leavers, s->reason);
}

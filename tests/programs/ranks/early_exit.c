/* Ranks 2 and 3 exit while they wait at the barrier, by a thread and by a handler. Rank 0 comes once there is a file called "finish". */
#include <lockclock.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void end(int number) { exit(0); }
static void *watch(void *unused) { sleep(1), exit(0); }

int main(void) {
    int rank = lockclock_rank();
    long(*marks)[1024] = lockclock_region("marks", 4 * sizeof *marks);
    *marks[rank] = rank + 1;
    if (rank == 2) pthread_create(&(pthread_t){0}, NULL, watch, NULL);
    if (rank == 3) signal(SIGALRM, end), alarm(1);
    if (rank == 0) {
        while (lockclock_alive(2) || lockclock_alive(3)) usleep(10000);
        for (fputs("gone\n", stderr); access("finish", F_OK);) usleep(10000);
    }
    if (lockclock_barrier()) return 3;
    if (rank == 0) printf("%ld %ld %ld %ld\n", *marks[0], *marks[1], *marks[2], *marks[3]);
}

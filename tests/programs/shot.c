/* Each rank adds the number in the file $SHOT, or in ./shot, to a total, and waits while the file of its argument exists. */
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **arguments) {
    struct { pthread_mutex_t lock; int total; } *shared = lockclock_region("sum", 4096);
    int shot;
    lockclock_handles_deaths();
    if (fscanf(fopen(getenv("SHOT") ?: "shot", "r"), "%d", &shot) != 1) return 3;
    pthread_mutex_lock(&shared->lock);
    shared->total += shot;
    pthread_mutex_unlock(&shared->lock);
    lockclock_barrier();
    fprintf(stderr, "ready under %d\n", getppid());
    while (!access(arguments[1], F_OK)) usleep(20000);
    lockclock_barrier();
    if (lockclock_rank() == 0) printf("total %d\n", shared->total);
}

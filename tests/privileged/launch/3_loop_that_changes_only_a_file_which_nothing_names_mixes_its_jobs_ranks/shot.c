/* Each rank waits while ../hold exists, and then adds the number in ./RANK to a total, which rank 0 prints. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
int lockclock_rank(void), lockclock_barrier(void);
void *lockclock_region(const char *, size_t);

int main(void) {
    struct { pthread_mutex_t lock; int total; } *shared = lockclock_region("sum", 4096);
    int shot;
    lockclock_barrier();
    fprintf(stderr, "ready under %d\n", getppid());
    while (!access("../hold", F_OK)) usleep(20000);
    char name[16];
    snprintf(name, sizeof name, "%d", lockclock_rank());
    if (fscanf(fopen(name, "r"), "%d", &shot) != 1) return 3;
    pthread_mutex_lock(&shared->lock);
    shared->total += shot;
    pthread_mutex_unlock(&shared->lock);
    lockclock_barrier();
    if (lockclock_rank() == 0) printf("total %d\n", shared->total);
}

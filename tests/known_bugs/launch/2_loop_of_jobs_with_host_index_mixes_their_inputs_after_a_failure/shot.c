/* Each rank adds the number in ./shot to a total, and waits while ../hold exists. Rank 0 writes the total to ./total. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
int lockclock_rank(void), lockclock_barrier(void), lockclock_alive(int);
void *lockclock_region(const char *, size_t);

int main(void) {
    struct { pthread_mutex_t lock; int total; } *shared = lockclock_region("sum", 4096);
    int shot;
    if (fscanf(fopen("shot", "r"), "%d", &shot) != 1) return 3;
    pthread_mutex_lock(&shared->lock);
    shared->total += shot;
    pthread_mutex_unlock(&shared->lock);
    lockclock_barrier();
    fprintf(stderr, "rank %d is ready under %d\n", lockclock_rank(), getppid());
    while (!access("../hold", F_OK)) usleep(20000);
    lockclock_barrier();
    lockclock_alive(0);
    if (lockclock_rank() == 0) fprintf(fopen("total", "w"), "%d", shared->total);
}

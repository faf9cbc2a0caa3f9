/* A writer holds a read-write lock when the whole job is lost. After --resume there are only readers, whose deadline has passed.
 * In the control the writer has unlocked. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

int lockclock_rank(void), lockclock_barrier(void);
void *lockclock_region(const char *, size_t);

int main(int count, char **arguments) {
    pthread_rwlock_t *lock = lockclock_region("lock", sizeof *lock);
    if (access("lost", F_OK) != 0) {
        if (lockclock_rank() == 0) {
            pthread_rwlock_wrlock(lock);
            if (count > 1) pthread_rwlock_unlock(lock);
            puts("ready"), fflush(stdout);
        }
        for (;;) pause();
    }
    int refused = 0;
    lockclock_barrier();
    for (int i = 0; i < 300; i++)
        if (pthread_rwlock_timedrdlock(lock, &(struct timespec){0}) == 0) pthread_rwlock_unlock(lock);
        else refused++;
    lockclock_barrier();
    printf("%d\n", refused);
}

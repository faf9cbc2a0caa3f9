/* Without an argument, rank 0 takes a read-write lock for writing, and keeps it. With one, all only try to read. */
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char **arguments) {
    pthread_rwlock_t *lock = lockclock_region("lock", sizeof *lock);
    if (count == 1) {
        if (lockclock_rank() == 0) pthread_rwlock_wrlock(lock), puts("ready"), fflush(stdout);
        for (;;) pause();
    }
    int refused = 0;
    lockclock_barrier();
    for (int i = 0; i < 10; i++)
        if (pthread_rwlock_tryrdlock(lock) == 0) pthread_rwlock_unlock(lock);
        else refused++;
    printf("%d\n", refused);
}

/* Two ranks take one write lock once each, and bump an atomic counter within. Each has had a second thread that used the region. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
void *lockclock_region(const char *, size_t);
unsigned lockclock_rank(void);
void lockclock_barrier(void);
static struct {
    pthread_rwlock_t lock;
    long rows;
    char gap[8192];
    long visits;
    char more[8192];
    pthread_mutex_t other;
} *table;

static void *helper(void *unused) {
    pthread_mutex_lock(&table->other), pthread_mutex_unlock(&table->other);
    return 0;
}

int main(void) {
    table = lockclock_region("table", sizeof *table);
#ifdef ONE_THREAD
    helper(0);
#else
    pthread_t thread;
    pthread_create(&thread, 0, helper, 0), pthread_join(thread, 0);
#endif
    lockclock_barrier();
    if (lockclock_rank() == 1) usleep(500000);
    pthread_rwlock_wrlock(&table->lock);
    table->rows++;
    __sync_fetch_and_add(&table->visits, 1);
    if (lockclock_rank() == 0) usleep(1500000);
    pthread_rwlock_unlock(&table->lock);
    lockclock_barrier();
    if (lockclock_rank() == 0) printf("%ld %ld\n", table->rows, table->visits);
}

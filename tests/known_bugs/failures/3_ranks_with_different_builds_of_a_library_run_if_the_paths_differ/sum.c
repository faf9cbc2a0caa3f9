#include <pthread.h>
#include <stdio.h>
int model(void), lockclock_barrier(void);
void *lockclock_region(const char *, size_t);

int main(void) {
    struct { pthread_mutex_t mutex; int sum; } *s = lockclock_region("sum", sizeof *s);
    pthread_mutex_lock(&s->mutex);
    s->sum += model();
    pthread_mutex_unlock(&s->mutex);
    lockclock_barrier();
    printf("%d\n", s->sum);
}

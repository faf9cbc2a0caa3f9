/* A producer holds a mutex while it pushes on a lock-free queue. It never waits for the consumer, which takes no mutex. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

enum { ITEMS = 8 };

static pthread_mutex_t producers = PTHREAD_MUTEX_INITIALIZER;
static struct {
    _Alignas(4096) atomic_ulong head, tail;
    long items[ITEMS];
} queue;

static void *produce(void *unused) {
    pthread_mutex_lock(&producers);
    for (int i = 0; i < ITEMS; i++) {
        unsigned long tail = queue.tail;
        queue.items[tail] = i + 1;
        while (!atomic_compare_exchange_weak(&queue.tail, &tail, tail + 1)) {}
        usleep(50000);
    }
    pthread_mutex_unlock(&producers);
    return unused;
}

static void *consume(void *unused) {
    long sum = 0;
    for (unsigned long head; (head = queue.head) < ITEMS;) {
        if (head == queue.tail) usleep(1000);
        else if (atomic_compare_exchange_weak(&queue.head, &head, head + 1)) sum += queue.items[head];
    }
    printf("%ld\n", sum);
    return unused;
}

int main(void) {
    pthread_t threads[2];
    pthread_create(&threads[0], NULL, consume, NULL);
    pthread_create(&threads[1], NULL, produce, NULL);
    for (int i = 0; i < 2; i++) pthread_join(threads[i], NULL);
}

// An executable that is not position-independent takes calloc's address, so the loader is given its stub. The table of stubs is on a
// page that another thread has written when main's process starts a deputy for that thread's first use of a file.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

void *(*allocate)(size_t, size_t);
// With a first value it lies beside that table.
int shots[3] = {-1};
static FILE *log_file;
static pthread_barrier_t all;

static void *shoot(void *number) {
    shots[(long)number]++;
    pthread_barrier_wait(&all);
    fprintf(log_file, "thread %ld\n", (long)number);
    return NULL;
}

int main(void) {
    pthread_t threads[2];
    log_file = fopen("log", "w");
    allocate = calloc;
    pthread_barrier_init(&all, NULL, 3);
    for (long index = 0; index < 2; index++) pthread_create(&threads[index], NULL, shoot, (void *)(index + 1));
    pthread_barrier_wait(&all);
    for (int index = 0; index < 2; index++) pthread_join(threads[index], NULL);
    printf("%d shots\n", shots[1] + shots[2]);
}

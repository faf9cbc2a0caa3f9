/* One thread reads an array, and another then changes every other page of it. Each stale page splits one of the reader's
 * mappings in three, and a single barrier brings more of them than the kernel usually allows. */
#include "common.h"

enum { PAGE = 4096, PAGES = 70000 };

static pthread_barrier_t turn;
static volatile char *array;

static void *write_twice(void *unused) {
    for (long page = 0; page < PAGES; page++) array[page * PAGE] = 1;
    pthread_barrier_wait(&turn);
    pthread_barrier_wait(&turn);
    for (long page = 0; page < PAGES; page++) array[page * PAGE] += page % 2;
    pthread_barrier_wait(&turn);
    return unused;
}

static long sum(long stride) {
    long sum = 0;
    for (long page = 0; page < PAGES; page += stride) sum += array[page * PAGE];
    return sum;
}

int main(void) {
    array = calloc(PAGES, PAGE);
    pthread_barrier_init(&turn, NULL, 2);
    pthread_t writer = start(write_twice, NULL);
    pthread_barrier_wait(&turn);
    printf("%ld\n", sum(1));
    pthread_barrier_wait(&turn);
    pthread_barrier_wait(&turn);
    printf("%ld\n", sum(99));
    finish(writer);
}

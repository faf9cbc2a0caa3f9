/* Output keeps the order that synchronisation gives it, and lines made of pieces stay whole. */
#include "common.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t barrier;
static int next;

static void *in_turn(void *number) {
    for (long turn = 0; turn < TEAM; turn++) {
        if (turn == (long)number) printf("line %ld\n", turn);
        pthread_barrier_wait(&barrier);
    }
    for (int i = 0; i < 10; i++) {
        pthread_mutex_lock(&mutex);
        printf("%d ", next++);
        pthread_mutex_unlock(&mutex);
    }
    return NULL;
}

static void *in_pieces(void *unused) {
    for (int i = 0; i < 200; i++) {
        flockfile(stdout);
        printf("printf ");
        printf("in pieces\n");
        funlockfile(stdout);
        CHECK(write(2, "write ", 6) == 6 && write(2, "in pieces\n", 10) == 10);
    }
    return unused;
}

/* Each way has the same two lines, and prints them often enough to fill libc's buffer at any place in them. */
static void *in_two_lines(void *number) {
    for (int i = 0; i < 5000; i++) {
        if ((long)number % 3 == 0) printf("%s\nand the second\n", "the first line");
        if ((long)number % 3 == 1) puts("the first line\nand the second");
        if ((long)number % 3 == 2) flockfile(stdout), puts("the first line"), puts("and the second"), funlockfile(stdout);
    }
    return NULL;
}

int main(void) {
    pthread_barrier_init(&barrier, NULL, TEAM);
    puts("before");
    team(in_turn);
    puts("after");
    team(in_pieces);
    team(in_two_lines);
    printf("no newline");
    return 0;
}

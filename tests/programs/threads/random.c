/* The C library's generators give one sequence to the whole program. */
#include "common.h"

static long sums[TEAM];

static void *draw(void *number) {
    for (int i = 0; i < 50; i++) sums[(long)number] += rand();
    return NULL;
}

static void *draw_many(void *unused) {
    for (int i = 0; i < 1000000; i++) sums[0] += lrand48();
    return unused;
}

static pthread_barrier_t barrier;

static void *draw_in_turn(void *number) {
    for (long turn = 0; turn < 2 * TEAM; turn++) {
        for (int i = 0; i < 1000 && turn % TEAM == (long)number; i++) sums[(long)number] += rand();
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

int main(void) {
    printf("%d %ld %f\n", rand(), lrand48(), drand48());
    srand(7);
    srand48(9);
    printf("%ld %ld %f\n", random(), mrand48(), drand48());
    team(draw);
    for (int i = 1; i < TEAM; i++) sums[0] += sums[i];
    printf("%ld %d\n", sums[0], rand());
    finish(start(draw_many, NULL));
    printf("%ld %ld\n", sums[0], lrand48());
    pthread_barrier_init(&barrier, NULL, TEAM);
    memset(sums, 0, sizeof sums);
    team(draw_in_turn);
    for (int i = 0; i < TEAM; i++) printf("%ld\n", sums[i]);
    return 0;
}

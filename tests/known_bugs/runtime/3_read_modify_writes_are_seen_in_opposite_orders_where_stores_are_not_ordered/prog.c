/* Two workers each add to a flag. Two others each wait for one flag, and then load the other. All is sequentially consistent,
   so at least one of those must find its second flag set. The control loads by an atomic addition of zero. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#define ROUNDS 100
static struct { struct { _Alignas(4096) atomic_long value; } flag[2]; pthread_barrier_t barrier; char missed[2][ROUNDS + 1]; } *s;
static int is_control;

static void *work(void *number) {
    long me = (long)number, side = me / 2, both = 0;
    for (long round = 1; round <= ROUNDS; round++) {
        long other = s->flag[!side].value;
        pthread_barrier_wait(&s->barrier);
        if (me % 2 == 0) atomic_fetch_add(&s->flag[side].value, 1);
        else {
            while (s->flag[side].value != round) {}
            other = is_control ? atomic_fetch_add(&s->flag[!side].value, 0) : s->flag[!side].value;
        }
        pthread_barrier_wait(&s->barrier);
        if (me % 2) s->missed[side][round] = other != round;
    }
    pthread_barrier_wait(&s->barrier);
    for (int round = 1; round <= ROUNDS; round++) both += s->missed[0][round] && s->missed[1][round];
    if (me == 0) printf("%s: the additions were seen in opposite orders in %ld of %d rounds\n", both ? "WRONG" : "RIGHT", both, ROUNDS);
    return 0;
}

int main(int count, char **words) {
    static typeof(*s) shared;
    pthread_t threads[4];
    is_control = count > 1;
    s = &shared;
    pthread_barrier_init(&s->barrier, 0, 4);
    for (long i = 0; i < 4; i++) pthread_create(threads + i, 0, work, (void *)i);
    for (int i = 0; i < 4; i++) pthread_join(threads[i], 0);
}

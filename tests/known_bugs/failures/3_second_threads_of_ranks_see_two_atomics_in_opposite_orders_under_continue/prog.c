/* Ranks 0 and 1 each set a word. A second thread in each of ranks 2 and 3 looks at both, in opposite orders. */
#include "common.h"
#include <stdatomic.h>
enum { ROUNDS = 300 };
static struct { struct { atomic_long value; char gap[1 << 18]; } words[2]; char is_ahead[2][ROUNDS + 1]; } *s;
static char is_ahead[ROUNDS + 1];
static long round_number;
static void *look(void *unused) {
    int first = lockclock_rank() - 2;
    while (s->words[first].value < round_number) usleep(20);
    is_ahead[round_number] = s->words[!first].value < round_number;
    return 0;
}
int main(int argc, char **argv) {
    s = lockclock_region("s", sizeof *s);
    int rank = lockclock_rank(), disputes = 0;
    for (round_number = 1; round_number <= ROUNDS; round_number++) {
        lockclock_barrier();
        if (rank < 2) usleep(3000), s->words[rank].value++;
        else join(spawn(look, 0));
    }
    if (rank >= 2) memcpy(s->is_ahead[rank - 2], is_ahead, sizeof is_ahead);
    lockclock_barrier();
    for (int i = 1; i <= ROUNDS; i++) disputes += s->is_ahead[0][i] && s->is_ahead[1][i];
    if (rank == 0) ANSWER(!disputes, "two threads saw two additions in opposite orders in %d of %d rounds", disputes, ROUNDS);
}

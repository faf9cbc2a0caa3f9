/* A timer's handler and another thread store to one word. In the control `main` makes the handler's stores itself. */
#include "common.h"
#include <sys/time.h>

static unsigned long *word;
static volatile int is_over;
static int torn;

static void store_low(int signal) {
    static __thread int turn;
    __atomic_store_n(word, ++turn % 2 ? 0x00000000FFFFFFFF : 0, __ATOMIC_RELAXED);
}

static void *store_high(void *unused) {
    for (int turn = 0; turn < 2000 && !torn; turn++) {
        __atomic_store_n(word, turn % 2 ? 0xFFFFFFFF00000000 : 0, __ATOMIC_RELAXED);
        usleep(500);
        torn = __atomic_load_n(word, __ATOMIC_RELAXED) == ~0UL;
    }
    is_over = 1;
    return unused;
}

int main(int argc, char **argv) {
    word = apart(8);
    signal(SIGALRM, store_low);
    pthread_t thread = spawn(store_high, 0);
    if (!IS_CONTROL) setitimer(ITIMER_REAL, &(struct itimerval){{0, 5000}, {0, 5000}}, 0);
    while (!is_over) {
        if (IS_CONTROL) store_low(0);
        usleep(5000);
    }
    join(thread);
    ANSWER(!torn, "the word %s a value that nobody stored", torn ? "had" : "never had");
}

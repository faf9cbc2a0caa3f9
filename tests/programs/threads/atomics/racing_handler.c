/* A timer's handler and another thread store to one word, and each changes bytes that the other does not.
 *
 * racing_handler sleeps|joins|waits|stores MICROSECONDS    What `main` does meanwhile, and the timer's period. */
#include "../common.h"
#include <signal.h>
#include <stdatomic.h>
#include <sys/time.h>

enum { TURNS = 60, STEPS = 20 };

static struct { _Alignas(4096) atomic_ulong value, neighbour; } word, is_over, steps;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static int tears;

static void store(atomic_ulong *place, unsigned long value) { atomic_store_explicit(place, value, memory_order_relaxed); }

static void store_low(int signal) {
    static __thread unsigned char count;
    store(&word.value, ++count | 0x100);
}

/* It also keeps taking the page of `main`'s steps. */
static void *store_high(void *unused) {
    for (unsigned long turn = 1; turn <= TURNS; turn++) {
        store(&word.value, turn << 32);
        store(&steps.neighbour, turn);
        usleep(500);
        unsigned long seen = atomic_load_explicit(&word.value, memory_order_relaxed);
        tears += seen == 0 || (seen >> 32 && (unsigned)seen) || (seen && seen < 0x100);
    }
    pthread_mutex_lock(&mutex);
    store(&is_over.value, 1);
    pthread_cond_signal(&changed);
    pthread_mutex_unlock(&mutex);
    return unused;
}

int main(int argc, char **argv) {
    sigset_t alarms;
    struct timeval period = {0, atoi(argv[2])};
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM);
    signal(SIGALRM, store_low);
    pthread_sigmask(SIG_BLOCK, &alarms, NULL);
    pthread_t thread = start(store_high, NULL);
    pthread_sigmask(SIG_UNBLOCK, &alarms, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){period, period}, NULL);
    if (!strcmp(argv[1], "sleeps"))
        while (!is_over.value) usleep(5000);
    if (!strcmp(argv[1], "stores"))
        for (int step = 1; step <= STEPS || !is_over.value; step++) store(&steps.value, step);
    if (!strcmp(argv[1], "waits")) {
        pthread_mutex_lock(&mutex);
        while (!is_over.value) pthread_cond_wait(&changed, &mutex);
        pthread_mutex_unlock(&mutex);
    }
    finish(thread);
    printf("%d tears\n", tears);
}

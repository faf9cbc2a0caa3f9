/* Counts SIGUSR1 until SIGUSR2 comes, and tells of each on standard error. Its threads begin before it has a handler.
   With an argument it takes the signals by sigwait, in a thread of their own unless it is a rank. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
#ifdef RANKS
#include <lockclock.h>
#endif

static volatile sig_atomic_t warnings, is_over;
static sigset_t both;
static pthread_barrier_t end;

static void take(int signal) {
    if (signal == SIGUSR2) is_over = 1;
    else warnings++, (void)!write(2, "warned\n", 7);
}

static void *wait_for_signals(void *unused) {
    for (int signal; !is_over && !sigwait(&both, &signal);) take(signal);
    return unused;
}

static void *idle(void *unused) {
    pthread_barrier_wait(&end);
    return unused;
}

int main(int count, char **arguments) {
    pthread_t threads[4];
    int started = 0;
    sigaddset(&both, SIGUSR1), sigaddset(&both, SIGUSR2);
    if (count > 1) sigprocmask(SIG_BLOCK, &both, NULL);
#ifdef RANKS
    pthread_barrier_init(&end, NULL, 1);
    lockclock_barrier();
#else
    pthread_barrier_init(&end, NULL, 4);
    while (started < 3) pthread_create(&threads[started++], NULL, idle, NULL);
    if (count > 1) pthread_create(&threads[started++], NULL, wait_for_signals, NULL);
#endif
    if (count == 1) signal(SIGUSR1, take), signal(SIGUSR2, take);
    fputs("ready\n", stderr);
    if (count > 1 && !started) wait_for_signals(NULL);
    while (count == 1 && !is_over) usleep(10000);
    idle(NULL);
    while (started) pthread_join(threads[--started], NULL);
    printf("%d warnings\n", warnings);
}

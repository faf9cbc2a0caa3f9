/* Ordered stores beside signals' handlers, and stores that are scattered. */
#define _GNU_SOURCE
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

enum { SLOTS = 2 << 20, KEYS = 100 * 1000 * 1000, MAIN_IS_JOINING_BY = 500 * 1000 };

static struct {
    char before[8192];
    atomic_int flag, has_jumped, count;
    volatile long steps;
    char after[8192];
} state __attribute__((aligned(64)));
static int ends[2], is_done;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static sigjmp_buf back;

static void set_flag(int signal) { atomic_store_explicit(&state.flag, 1, memory_order_release); }

static void set_flag_and_write(int signal) {
    set_flag(signal);
    if (write(ends[1], "", 1) != 1) _exit(3);
}

/* The thread counts on only when this handler has seen its last count. */
static void watch(int signal) {
    static __thread int seen;
    int count = atomic_load_explicit(&state.count, memory_order_acquire);
    if (count > seen && write(ends[1], "", 1) != 1) _exit(3);
    seen = count;
}

static void *count_when_seen(void *unused) {
    char byte;
    for (int round = 0; round < 10; round++) {
        state.count++;
        if (read(ends[0], &byte, 1) != 1) _exit(3);
    }
    pthread_mutex_lock(&mutex);
    is_done = 1;
    pthread_cond_signal(&changed);
    pthread_mutex_unlock(&mutex);
    return unused;
}

static void jump(int signal) { siglongjmp(back, 1); }

static void *poll_flag(void *unused) {
    while (!atomic_load_explicit(&state.flag, memory_order_acquire)) usleep(1000);
    return unused;
}

static void *read_and_look(void *unused) {
    char byte;
    if (read(ends[0], &byte, 1) != 1) _exit(3);
    printf("flag %d\n", atomic_load_explicit(&state.flag, memory_order_acquire));
    return unused;
}

static void *answer_jump(void *unused) {
    while (!atomic_load_explicit(&state.has_jumped, memory_order_acquire)) usleep(1000);
    set_flag(0);
    return unused;
}

static void *count_keys(void *unused) {
    unsigned *table = calloc(SLOTS, sizeof *table);
    unsigned long random = 1, sum = 0;
    for (long key = 0; key < KEYS; key++) {
        random = random * 6364136223846793005 + 1442695040888963407;
        table[(random >> 33) % SLOTS]++;
    }
    for (long slot = 0; slot < SLOTS; slot++) sum = sum * 31 + table[slot];
    printf("%lu\n", sum);
    return unused;
}

/* The answer is the same if the alarm comes before the join. */
static pthread_t start_with_alarm(void *(*work)(void *), void (*handler)(int)) {
    sigset_t alarms;
    pthread_t thread;
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM);
    signal(SIGALRM, handler);
    pthread_sigmask(SIG_BLOCK, &alarms, NULL);
    pthread_create(&thread, NULL, work, NULL);
    pthread_sigmask(SIG_UNBLOCK, &alarms, NULL);
    ualarm(MAIN_IS_JOINING_BY, handler == watch ? 50000 : 0);
    return thread;
}

int main(int argc, char **argv) {
    static pthread_t thread;
    if (pipe(ends)) return 3;
    atomic_store_explicit(&state.flag, 0, memory_order_relaxed);
    if (!strcmp(argv[1], "flag")) thread = start_with_alarm(poll_flag, set_flag);
    if (!strcmp(argv[1], "pipe")) thread = start_with_alarm(read_and_look, set_flag_and_write);
    if (!strcmp(argv[1], "watch")) thread = start_with_alarm(count_when_seen, watch);
    if (!strcmp(argv[1], "watch-in-wait")) {
        thread = start_with_alarm(count_when_seen, watch);
        pthread_mutex_lock(&mutex);
        while (!is_done) pthread_cond_wait(&changed, &mutex);
        pthread_mutex_unlock(&mutex);
    }
    if (!strcmp(argv[1], "scatter")) pthread_create(&thread, NULL, count_keys, NULL);
    if (!strcmp(argv[1], "jump")) {
        // The signal goes to the process, and only this thread may take the jump.
        sigset_t ticks;
        sigemptyset(&ticks), sigaddset(&ticks, SIGVTALRM);
        pthread_sigmask(SIG_BLOCK, &ticks, NULL);
        pthread_create(&thread, NULL, answer_jump, NULL);
        pthread_sigmask(SIG_UNBLOCK, &ticks, NULL);
        signal(SIGVTALRM, jump);
        if (!sigsetjmp(back, 1)) {
            setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_usec = 30000}, NULL);
            for (;;) state.steps++;
        }
        atomic_store_explicit(&state.has_jumped, 1, memory_order_release);
        while (!atomic_load_explicit(&state.flag, memory_order_acquire)) continue;
    }
    pthread_join(thread, NULL);
    puts("done");
}

/* Handlers that talk to other threads while their own waits. The arguments name a story and that wait. */
#include "common.h"
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/time.h>

enum { ROUNDS = 8, MEETINGS = 60, APART = 1 << 16 };

static struct { atomic_long value; char room[APART]; } data, flag, seen, ticks, fresh[ROUNDS + 1], slots[TEAM];
static pthread_mutex_t gate = PTHREAD_MUTEX_INITIALIZER, mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static pthread_barrier_t barrier;
static sigset_t alarms;
static pthread_t first;
static int ends[2], is_done, is_atomic, is_leaving, total;
static const char *wait_name;

static int is(const char *name) { return !strcmp(wait_name, name); }

static long load(atomic_long *word) { return atomic_load_explicit(word, memory_order_acquire); }

static void store(atomic_long *word, long value) {
    if (is_atomic) atomic_exchange(word, value);
    else atomic_store_explicit(word, value, memory_order_release);
}

static void ring_every(long microseconds) {
    CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, microseconds}, {0, microseconds}}, NULL) == 0);
}

static void answer(int signal) {
    long round = load(&flag.value);
    if (load(&data.value) < round) _exit(3);
    if (round > load(&seen.value)) store(&fresh[round].value, round), store(&seen.value, round);
}

static void tick(int signal) { store(&ticks.value, load(&ticks.value) + 1); }

static void begin(void) {
    if (is("mutex")) pthread_mutex_lock(&gate);
    for (int i = 0; i < 5; i++) pthread_barrier_wait(&barrier);
}

static void *end(void) {
    if (is("mutex")) pthread_mutex_unlock(&gate);
    if (is("barrier")) pthread_barrier_wait(&barrier);
    if (is("read")) CHECK(write(ends[1], "x", 1) == 1);
    if (is("condition")) pthread_mutex_lock(&mutex), is_done = 1, pthread_cond_signal(&changed), pthread_mutex_unlock(&mutex);
    return NULL;
}

/* Each round needs the handler to see new values, to get a page, and to be seen. */
static void *converse(void *sends) {
    begin();
    for (long round = 1; round <= ROUNDS; round++) {
        store(&data.value, round), store(&flag.value, round);
        if (sends) CHECK(pthread_kill(first, SIGALRM) == 0);
        while (load(&seen.value) < round) usleep(1000);
        CHECK(load(&fresh[round].value) == round);
    }
    return end();
}

static void *await_ticks(void *unused) {
    begin();
    for (long enough = load(&ticks.value) + 20; load(&ticks.value) < enough;) usleep(1000);
    return end();
}

static pthread_t start_deaf(void *(*work)(void *), void *argument) {
    CHECK(pthread_sigmask(SIG_BLOCK, &alarms, NULL) == 0);
    pthread_t thread = start(work, argument);
    CHECK(pthread_sigmask(SIG_UNBLOCK, &alarms, NULL) == 0);
    return thread;
}

static void wait_for(void *(*work)(void *), void (*handler)(int), long period) {
    CHECK(signal(SIGALRM, handler) != SIG_ERR && pthread_barrier_init(&barrier, NULL, 2) == 0);
    pthread_t thread = start_deaf(work, period ? NULL : "sends");
    for (int i = 0; i < 5; i++) pthread_barrier_wait(&barrier);
    ring_every(period);
    if (is("mutex")) pthread_mutex_lock(&gate), pthread_mutex_unlock(&gate);
    if (is("barrier")) pthread_barrier_wait(&barrier);
    if (is("read")) CHECK(read(ends[0], &(char){0}, 1) == 1);
    if (is("condition")) {
        for (pthread_mutex_lock(&mutex); !is_done;) pthread_cond_wait(&changed, &mutex);
        pthread_mutex_unlock(&mutex);
    }
    finish(thread), ring_every(0);
}

static pthread_t partner;

static void forward(int signal) { CHECK(pthread_kill(partner, SIGUSR1) == 0); }

static void *await_forwarded(void *unused) {
    begin();
    usleep(300000);
    CHECK(pthread_kill(first, SIGALRM) == 0);
    while (!load(&ticks.value)) usleep(1000);
    return end();
}

/* The handler has to find another thread. */
static void forwarding(void) {
    CHECK(signal(SIGALRM, forward) != SIG_ERR && signal(SIGUSR1, tick) != SIG_ERR && pthread_barrier_init(&barrier, NULL, 2) == 0);
    partner = start(await_forwarded, NULL);
    for (int i = 0; i < 6; i++) pthread_barrier_wait(&barrier);
    finish(partner);
}

static sem_t asked, answered;

static void ask(int signal) {
    CHECK(sem_post(&asked) == 0);
    while (sem_wait(&answered)) continue;
    if (is_leaving) puts("done"), exit(0);
}

static void *reply(void *unused) {
    begin();
    usleep(300000);
    CHECK(pthread_kill(first, SIGALRM) == 0 && sem_wait(&asked) == 0);
    usleep(100000);
    CHECK(sem_post(&answered) == 0);
    while (is_leaving) pause();
    return end();
}

/* Nobody may pass a meeting early or twice, and no section may be lost. */
static void *meet(void *argument) {
    long me = (long)argument, serials = 0;
    for (long meeting = 1; meeting <= MEETINGS; meeting++) {
        *(long *)slots[me].room = meeting;
        if (meeting % 16 == 0) pthread_mutex_lock(&mutex), total++, pthread_mutex_unlock(&mutex);
        serials += pthread_barrier_wait(&barrier) == PTHREAD_BARRIER_SERIAL_THREAD;
        for (int other = 0; other < TEAM; other++) CHECK(*(long *)slots[other].room == meeting);
        serials += pthread_barrier_wait(&barrier) == PTHREAD_BARRIER_SERIAL_THREAD;
    }
    return (void *)serials;
}

static void meetings(long period) {
    pthread_t threads[TEAM];
    CHECK(signal(SIGALRM, tick) != SIG_ERR && pthread_barrier_init(&barrier, NULL, TEAM) == 0);
    for (long i = 1; i < TEAM; i++) threads[i] = start_deaf(meet, (void *)i);
    ring_every(period);
    long serials = (long)meet(0);
    for (int i = 1; i < TEAM; i++) serials += (long)finish(threads[i]);
    ring_every(0);
    printf("%ld %d\n", serials, total);
}

int main(int count, char **arguments) {
    CHECK(count == 3);
    const char *story = arguments[1];
    wait_name = arguments[2], first = pthread_self();
    CHECK(!is("read") || pipe(ends) == 0);
    sigaddset(&alarms, SIGALRM);
    is_atomic = !strcmp(story, "atomics");
    if (!strcmp(story, "timer")) wait_for(converse, answer, 20000);
    if (!strcmp(story, "sent") || is_atomic) wait_for(converse, answer, 0);
    if (!strcmp(story, "fast")) wait_for(await_ticks, tick, 300);
    is_leaving = !strcmp(story, "exit");
    if (!strcmp(story, "post") || is_leaving) sem_init(&asked, 0, 0), sem_init(&answered, 0, 0), wait_for(reply, ask, 0);
    if (!strcmp(story, "forward")) forwarding();
    if (!strcmp(story, "meetings")) meetings(atol(arguments[2]));
    puts("done");
}

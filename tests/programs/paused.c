// Scenes that a checkpoint's pause must not disturb. The first argument names one. Each says "at one", goes on until there is a file
// of that name, and prints "right" if it ends as it would natively.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (fprintf(stderr, "line %d: %m\n", __LINE__), exit(3)))

// Shorter than a pause, so that nearly every pause has an alarm in it.
enum { ALARM_MICROSECONDS = 2000 };

static int is_over(void) { return access("one", F_OK) == 0; }

static void *await_end(void *unused) {
    while (!is_over()) usleep(10000);
    return unused;
}

static void mask_alarms(int how) {
    sigset_t alarms;
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM);
    pthread_sigmask(how, &alarms, NULL);
}

static pthread_t start_without_alarms(void *(*routine)(void *)) {
    pthread_t thread;
    mask_alarms(SIG_BLOCK);
    CHECK(pthread_create(&thread, NULL, routine, NULL) == 0);
    mask_alarms(SIG_UNBLOCK);
    return thread;
}

static sigjmp_buf way_out;

static void jump(int signal) { siglongjmp(way_out, 1); }

static void *sleep_for_good(void *unused) {
    for (;;) sleep(1);
    return unused;
}

// glibc lets nobody join a thread again whose join was left, so the first jump is from a join and the others are from sleeps.
static void jumps(void) {
    pthread_t thread = start_without_alarms(sleep_for_good);
    signal(SIGALRM, jump);
    if (!sigsetjmp(way_out, 1)) ualarm(300000, 0), pthread_join(thread, NULL);
    fputs("at one\n", stderr);
    while (!is_over())
        if (!sigsetjmp(way_out, 1))
            for (ualarm(ALARM_MICROSECONDS, 0);;) pause();
}

static atomic_int is_told, is_last;
static pthread_barrier_t both;

static void tell(int signal) { is_told = 1; }

static void *await_flags(void *unused) {
    do {
        while (!is_told) usleep(200);
        is_told = 0, is_last = is_over();
        pthread_barrier_wait(&both);
    } while (!is_last);
    return unused;
}

// The barrier is not passed until the handler that has interrupted it has stored.
static void flags(void) {
    pthread_barrier_init(&both, NULL, 2);
    pthread_t thread = start_without_alarms(await_flags);
    signal(SIGALRM, tell);
    fputs("at one\n", stderr);
    do ualarm(ALARM_MICROSECONDS, 0), pthread_barrier_wait(&both);
    while (!is_last);
    CHECK(pthread_join(thread, NULL) == 0);
}

void *(*allocator)(size_t);

// More libraries with thread-local data than a thread's vector of modules has spare places.
static void plugins(void) {
    allocator = malloc;
    for (int index = 0; index < 24; index++) {
        char name[32];
        sprintf(name, "./plugin%d.so", index);
        int (*count)(void) = dlsym(dlopen(name, RTLD_NOW), "count");
        CHECK(count && count() == 1);
    }
    fputs("at one\n", stderr);
    await_end(NULL);
}

static void *end_rightly(void *unused) {
    fputs("at one\n", stderr);
    await_end(NULL), puts("right");
    return unused;
}

static void main_exits(void) { start_without_alarms(end_rightly), pthread_exit(NULL); }

static int silent[2];

static void *read_silence(void *unused) {
    CHECK(recv(silent[0], &(char){0}, 1, 0) == 1);
    return unused;
}

// A thread that is in `recv` on another's socket does not stand still, so the others do for a second at each attempt.
static void with_long_pauses(void (*work)(void)) {
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, silent) == 0);
    pthread_t reader = start_without_alarms(read_silence);
    fputs("at one\n", stderr);
    work();
    CHECK(write(silent[1], "", 1) == 1 && pthread_join(reader, NULL) == 0);
}

// If the pauses did not count, a sleep would take eleven times as long.
enum { SLEEP_SECONDS = 3, TOO_LONG_SECONDS = 24 };

static void *by_sleep(void *unused) { return (void *)(long)sleep(SLEEP_SECONDS); }
static void *by_poll(void *unused) { return (void *)(long)poll(NULL, 0, 1000 * SLEEP_SECONDS); }
static void *by_ppoll(void *unused) { return (void *)(long)ppoll(NULL, 0, &(struct timespec){SLEEP_SECONDS}, NULL); }
static void *by_select(void *unused) { return (void *)(long)select(0, NULL, NULL, NULL, &(struct timeval){SLEEP_SECONDS}); }

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void *time_sleep(void *way) {
    double start = seconds();
    CHECK(((void *(*)(void *))way)(NULL) == NULL);
    double taken = seconds() - start;
    CHECK(taken > SLEEP_SECONDS - 0.001 && taken < TOO_LONG_SECONDS);
    return NULL;
}

static void sleep_in_every_way(void) {
    void *ways[] = {by_sleep, by_poll, by_ppoll, by_select};
    pthread_t threads[4];
    for (int index = 0; index < 4; index++) CHECK(pthread_create(&threads[index], NULL, time_sleep, ways[index]) == 0);
    for (int index = 0; index < 4; index++) CHECK(pthread_join(threads[index], NULL) == 0);
}

static void sleeps(void) { with_long_pauses(sleep_in_every_way); }

static volatile sig_atomic_t alarms;

static void count(int signal) { alarms++; }

// Most of the alarms come in a pause. One can also come between two reads, but seldom does.
static void time_reads_out(void) {
    enum { READS = 6, MOST_MISSED = 4, PERIOD_MICROSECONDS = 300000 };
    int ends[2];
    CHECK(pipe(ends) == 0 && sigaction(SIGALRM, &(struct sigaction){.sa_handler = count}, NULL) == 0);
    ualarm(PERIOD_MICROSECONDS, PERIOD_MICROSECONDS);
    for (int turn = 0; turn < READS; turn++) CHECK(read(ends[0], &(char){0}, 1) < 0 && errno == EINTR);
    ualarm(0, 0);
    CHECK(alarms <= READS + MOST_MISSED);
}

static void timed_reads(void) { with_long_pauses(time_reads_out); }

static __thread int is_main;

static void count_in_main(int signal) { CHECK(is_main), alarms++; }

static void await_alarms(void) {
    enum { ALARMS = 4, SOON_MICROSECONDS = 300000 };
    for (int turn = 0; turn < ALARMS; turn++)
        for (ualarm(SOON_MICROSECONDS, 0); alarms == turn;) usleep(10000);
}

// The reader makes the pauses long, and could take the alarms that come in them. But main has not blocked those.
static void mains_alarms(void) {
    pthread_t reader;
    is_main = 1;
    signal(SIGALRM, count_in_main);
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, silent) == 0 && pthread_create(&reader, NULL, read_silence, NULL) == 0);
    fputs("at one\n", stderr);
    await_alarms();
    CHECK(write(silent[1], "", 1) == 1 && pthread_join(reader, NULL) == 0);
}

static pthread_t sleeper;
static atomic_int jumpers;
long tries;

// It spends most of its time in the parts of a join that come before the wait. The jump blocks the alarm again, and is noticed
// at the system call.
static void *try_to_join(void *unused) {
    if (!sigsetjmp(way_out, 1)) {
        mask_alarms(SIG_UNBLOCK);
        for (ualarm(50000, 0);; tries++) CHECK(pthread_tryjoin_np(sleeper, NULL) == EBUSY);
    }
    sched_yield();
    jumpers++;
    return await_end(unused);
}

static void early_jumps(void) {
    enum { JOINERS = 6 };
    pthread_t joiners[JOINERS];
    signal(SIGALRM, jump);
    mask_alarms(SIG_BLOCK);
    CHECK(pthread_create(&sleeper, NULL, sleep_for_good, NULL) == 0);
    for (int index = 0; index < JOINERS; index++) {
        CHECK(pthread_create(&joiners[index], NULL, try_to_join, NULL) == 0);
        while (jumpers == index) usleep(1000);
    }
    fputs("at one\n", stderr);
    for (int index = 0; index < JOINERS; index++) CHECK(pthread_join(joiners[index], NULL) == 0);
}

static void idles(void) {
    pthread_t thread = start_without_alarms(await_end);
    fputs("at one\n", stderr);
    CHECK(pthread_join(thread, NULL) == 0);
}

enum { NOISE_WORDS = 1 << 20 };
static unsigned long noise[NOISE_WORDS];

static void *sum_noise(void *unused) {
    unsigned long sum = 0;
    for (int index = 0; index < NOISE_WORDS; index++) sum += noise[index];
    return (void *)sum;
}

// On a narrow link the thread waits for seconds for each batch of pages.
static void long_faults(void) {
    void *sum;
    for (int index = 1; index < NOISE_WORDS; index++) noise[index] = (noise[index - 1] + index) * 0x9e3779b97f4a7c15u;
    pthread_t threads[] = {start_without_alarms(await_end), start_without_alarms(sum_noise)};
    fputs("at one\n", stderr);
    CHECK(pthread_join(threads[1], &sum) == 0 && sum == sum_noise(NULL) && pthread_join(threads[0], NULL) == 0);
}

int main(int argc, char **argv) {
#define SCENE(name) {#name, name}
    const struct {
        const char *name;
        void (*play)(void);
    } scenes[] = {SCENE(jumps), SCENE(flags), SCENE(plugins), SCENE(main_exits), SCENE(sleeps), SCENE(timed_reads),
                  SCENE(mains_alarms), SCENE(early_jumps), SCENE(idles), SCENE(long_faults)};
    for (size_t index = 0; argc == 2 && index < sizeof scenes / sizeof *scenes; index++)
        if (strcmp(argv[1], scenes[index].name) == 0) return scenes[index].play(), puts("right") < 0;
    return 2;
}

/* Handlers that jump, spin, sleep or are slow, and the code that comes after them. The argument names a story. */
#include "stories.h"
#include <semaphore.h>
#include <setjmp.h>
#include <stdatomic.h>
#include <sys/time.h>
#include <sys/wait.h>

enum { PAGES = 300, STEPS = 10 };

static struct { _Alignas(4096) atomic_long value; } flag, answer, is_over, data[PAGES];
static pthread_barrier_t barrier;
static sem_t posted, may_go;
static sigset_t alarms;
static sigjmp_buf way_out;
static int ends[2];

static long load(atomic_long *word) { return atomic_load_explicit(word, memory_order_acquire); }

static void store(atomic_long *word, long value) { atomic_store_explicit(word, value, memory_order_release); }

static void meet(void) { pthread_barrier_wait(&barrier); }

static void jump(int signal) { siglongjmp(way_out, 1); }

static pthread_t start_deaf(void *(*work)(void *)) {
    CHECK(pthread_sigmask(SIG_BLOCK, &alarms, NULL) == 0);
    pthread_t thread = start(work, NULL);
    CHECK(pthread_sigmask(SIG_UNBLOCK, &alarms, NULL) == 0);
    return thread;
}

static void *take_alarms(void *unused) {
    for (long step = 1; step <= STEPS; step++) {
        meet();
        CHECK(sigwait(&alarms, &(int){0}) == 0 && load(&flag.value) == step);
        store(&answer.value, step);
    }
    return NULL;
}

static void armed(void) {
    pthread_sigmask(SIG_BLOCK, &alarms, NULL);
    pthread_t thread = start(take_alarms, NULL);
    for (long step = 1; step <= STEPS; step++) {
        meet();
        store(&flag.value, step), ualarm(100, 0);
        for (volatile long turns = 0; load(&answer.value) < step; turns = turns + 1) continue;
    }
    finish(thread);
}

static void *replace_timer(void *unused) {
    struct itimerval old;
    CHECK(setitimer(ITIMER_REAL, &(struct itimerval){0}, &old) == 0 && old.it_interval.tv_usec == 1000);
    return NULL;
}

static void moved(void) {
    sigset_t pending;
    pthread_sigmask(SIG_BLOCK, &alarms, NULL), ualarm(1000, 1000);
    while (sigpending(&pending), !sigismember(&pending, SIGALRM)) usleep(1000);
    in_thread(replace_timer);
}

static void *help(void *unused) {
    pid_t child = fork();
    if (child == 0) execlp("true", "true", NULL), _exit(1);
    store(&answer.value, child);
    meet(), meet();
    store(&data[0].value, 1);
    CHECK(write(ends[1], "", 1) == 1);
    meet();
    return NULL;
}

static void jumped(void) {
    volatile char *mapping = map_file("mapped", 1);
    signal(SIGALRM, jump);
    pthread_t thread = start_deaf(help);
    meet();
    CHECK(load(&data[0].value) == 0 && *mapping == 0);
    if (!sigsetjmp(way_out, 1)) ualarm(20000, 0), pause();
    meet();
    CHECK(read(ends[0], &(char){0}, 1) == 1 && load(&data[0].value) == 1);
    CHECK(system("printf n 1<>mapped") == 0 && *mapping == 'n');
    CHECK(waitpid(load(&answer.value), NULL, 0) > 0);
    meet(), finish(thread);
}

static void *sweep(void *unused) {
    for (long step = 1; !load(&is_over.value); step++) {
        for (int page = 0; page < PAGES; page++) store(&data[page].value, step);
        store(&flag.value, step);
    }
    return NULL;
}

static void check_order(int signal) {
    static unsigned looks;
    long step = load(&flag.value);
    for (int i = 0; i < 2; i++)
        if (load(&data[++looks * 37 % PAGES].value) < step) _exit(3);
}

static void slices(void) {
    static int count;
    signal(SIGALRM, jump);
    pthread_t thread = start_deaf(sweep);
    for (time_t end = time(NULL) + 4; time(NULL) < end; count++) {
        if (!sigsetjmp(way_out, 1)) {
            ualarm(500 + count % 7 * 500, 0);
            for (unsigned long i = 0;; i++) load(&data[i * 7 % PAGES].value);
        }
        check_order(0);
    }
    for (long step = load(&flag.value); load(&flag.value) == step;) continue;
    store(&is_over.value, 1), finish(thread);
}

static void *sweep_for_a_while(void *unused) {
    enum { MANY = 2000 };
    static struct { _Alignas(4096) atomic_long value; } more[MANY];
    time_t end = time(NULL) + 5;
    for (long step = 1; time(NULL) < end; step++) {
        for (int page = 0; page < MANY; page++) store(page % 7 ? &more[page].value : &data[page / 7].value, step);
        for (int page = MANY / 7; page < PAGES; page++) store(&data[page].value, step);
        store(&flag.value, step);
    }
    return NULL;
}

static void watched(void) {
    signal(SIGALRM, check_order);
    pthread_t thread = start_deaf(sweep_for_a_while);
    ualarm(7000, 7000), finish(thread), ualarm(0, 0);
}

static void post(int signal) { sem_post(&posted); }

static void *meet_often(void *unused) {
    for (int step = 0; step < STEPS; step++) meet(), usleep(1000);
    return NULL;
}

static void posts(void) {
    timer_t timer;
    signal(SIGALRM, post);
    pthread_t thread = start_deaf(meet_often);
    CHECK(timer_create(CLOCK_MONOTONIC, NULL, &timer) == 0);
    if (is("posts")) ualarm(2000, 2000);
    else CHECK(timer_settime(timer, 0, &(struct itimerspec){{0, 2000000}, {0, 2000000}}, NULL) == 0);
    meet_often(NULL), finish(thread);
    for (int tick = 0; tick < 2 * STEPS;) tick += sem_wait(&posted) == 0;
    ualarm(0, 0), timer_delete(timer);
}

static void spin(int signal) {
    load(&answer.value), store(&flag.value, 1);
    while (!load(&answer.value)) continue;
}

static void *read_pipe(void *unused) {
    cue("ready");
    CHECK(read(ends[0], &(char){0}, 1) == 1);
    return NULL;
}

static void spins(void) {
    signal(SIGUSR1, spin);
    pthread_t thread = start(read_pipe, NULL);
    await_cue("ready"), usleep(300000), pthread_kill(thread, SIGUSR1);
    while (!load(&flag.value)) usleep(1000);
    store(&answer.value, 1);
    CHECK(write(ends[1], "", 1) == 1);
    finish(thread);
}

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;

static void park(int signal) {
    if (signal == SIGUSR1) sem_post(&posted);
    cue("parked"), await_cue("woken"), usleep(100000), cue("asleep");
    while (sem_wait(&may_go)) continue;
}

static void *await_change(void *unused) {
    pthread_mutex_lock(&mutex), cue("ready");
    while (!load(&is_over.value)) pthread_cond_wait(&changed, &mutex);
    pthread_mutex_unlock(&mutex);
    return NULL;
}

static void woken(void) {
    signal(SIGUSR1, park), signal(SIGUSR2, park);
    pthread_t thread = start(await_change, NULL);
    await_cue("ready"), pthread_mutex_lock(&mutex), store(&is_over.value, 1), pthread_mutex_unlock(&mutex), usleep(300000);
    pthread_kill(thread, is("woken_first") ? SIGUSR2 : SIGUSR1), await_cue("parked");
    pthread_cond_signal(&changed), cue("woken"), await_cue("asleep"), usleep(300000);
    pthread_mutex_lock(&mutex), pthread_mutex_unlock(&mutex);
    sem_post(&may_go), finish(thread);
}

static void reap(int signal) { wait(NULL), store(&flag.value, 1); }

static void *close_pipe(void *stream) { return pclose(stream), NULL; }

static void start_child(const char *command) {
    if (fork() == 0) execlp("sh", "sh", "-c", command, NULL), _exit(1);
}

static void reaped(void) {
    volatile char *mapping = map_file("mapped", 1);
    finish(start(close_pipe, popen("printf a 1<>mapped", "r")));
    CHECK(*mapping == 'a');
    signal(SIGCHLD, reap), start_child("printf b 1<>mapped");
    while (!load(&flag.value)) usleep(1000);
    CHECK(*mapping == 'b');
    signal(SIGCHLD, SIG_IGN), start_child("printf c 1<>mapped"), wait(NULL);
    CHECK(*mapping == 'c');
}

int main(int count, char **arguments) {
    CHECK(system("rm -rf out") == 0 && pipe(ends) == 0);
    begin(count, arguments);
    sigaddset(&alarms, SIGALRM);
    pthread_barrier_init(&barrier, NULL, 2), sem_init(&posted, 0, 0), sem_init(&may_go, 0, 0);
    if (is("armed")) armed();
    if (is("moved")) moved();
    if (is("jumped")) jumped();
    if (is("slices")) slices();
    if (is("watched")) watched();
    if (is("posts") || is("made_posts")) posts();
    if (is("spins")) spins();
    if (is("woken_after_post") || is("woken_first")) woken();
    if (is("reaped")) reaped();
    puts("done");
}

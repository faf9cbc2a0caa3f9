/* Signals that come while their thread waits, and whose handlers do what POSIX allows them. One case to a run. */
#include "common.h"
#include <semaphore.h>
#include <signal.h>
#include <sys/time.h>

enum { POSTS = 300 };

static sem_t semaphore;
static volatile sig_atomic_t handled;

static void note(int signal) { handled++; }

static void post(int signal) {
    if (handled++ < POSTS) CHECK(sem_post(&semaphore) == 0);
}

static void quit(int signal) { exit(handled); }

static void tick(long first_us, long every_us) {
    setitimer(ITIMER_REAL, &(struct itimerval){{0, every_us}, {0, first_us}}, NULL);
}

static void handle(void (*handler)(int), int flags) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handler, .sa_flags = flags}, NULL);
}

static void *nothing(void *unused) { return unused; }

static void *await_post(void *unused) {
    while (sem_wait(&semaphore)) CHECK(errno == EINTR);
    return unused;
}

/* A handler posts the semaphore on which its own thread waits. */
static void own_wait(void) {
    handle(post, SA_RESTART), tick(50000, 0);
    CHECK(sem_wait(&semaphore) == 0);
}

static void interrupted(void) {
    struct timespec late = after_ms(CLOCK_REALTIME, 600000);
    handle(note, 0), tick(20000, 20000);
    CHECK(sem_wait(&semaphore) == -1 && errno == EINTR && handled);
    handle(note, SA_RESTART);
    CHECK(sem_timedwait(&semaphore, &late) == -1 && errno == EINTR);
}

/* Handlers post while their thread is in the middle of the semaphore's other functions. */
static void many_posts(void) {
    handle(post, SA_RESTART), tick(500, 500);
    for (int taken = 0; taken < POSTS;) taken += sem_trywait(&semaphore) == 0;
}

/* Handlers post while their thread is in the middle of printing. */
static void printing(void) {
    finish(start(nothing, NULL));
    handle(post, SA_RESTART), tick(2000, 2000);
    for (int line = 0; line < 300000; line++) printf("%d\n", line);
}

/* The thread that is being joined ends only after the handler has run. */
static void join(void) {
    pthread_t thread = start(await_post, NULL);
    handle(post, SA_RESTART), tick(100000, 0);
    finish(thread);
}

/* A watchdog ends a program whose thread never would. */
static void exit_in_join(void) {
    pthread_t thread = start(await_post, NULL);
    handle(quit, 0), tick(100000, 0);
    finish(thread);
}

/* The handler is installed in the old way, and comes while the thread is inside the lock's functions. */
static void old_style(void) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
    CHECK(sigset(SIGALRM, note) == SIG_DFL);
    tick(200, 200);
    while (handled < 1000) pthread_mutex_lock(&mutex), pthread_mutex_unlock(&mutex);
}

static sigset_t usr1;

static void *await_signal(void *unused) {
    int signal;
    CHECK(sigwait(&usr1, &signal) == 0);
    return unused;
}

static void send_blocked(void) {
    sigaddset(&usr1, SIGUSR1);
    pthread_sigmask(SIG_BLOCK, &usr1, NULL);
    kill(getpid(), SIGUSR1);
}

static void for_another(void) {
    send_blocked();
    finish(start(await_signal, NULL));
}

static void taken_later(void) {
    sigaddset(&usr1, SIGUSR1), pthread_sigmask(SIG_BLOCK, &usr1, NULL);
    pthread_t thread = start(await_post, NULL);
    send_blocked(), await_signal(NULL);
    sem_post(&semaphore), finish(thread);
}

int main(int argc, char **argv) {
    static const struct { const char *name; void (*run)(void); } cases[] = {
        {"own-wait", own_wait}, {"interrupted", interrupted}, {"many-posts", many_posts}, {"join", join},
        {"exit", exit_in_join}, {"sigset", old_style},        {"sigwait", for_another},   {"taken-later", taken_later},
        {"printing", printing},
    };
    sem_init(&semaphore, 0, 0);
    for (size_t i = 0; i < sizeof cases / sizeof *cases; i++)
        if (strcmp(argv[1], cases[i].name) == 0) cases[i].run(), tick(0, 0), puts(argv[1]);
}

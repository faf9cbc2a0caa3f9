/* Signals that come to one thread's process, and are taken in another's. The argument names one story. */
#include "common.h"
#include <poll.h>
#include <signal.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/time.h>
#include <sys/wait.h>

static __thread volatile sig_atomic_t count, statuses;
static sigset_t none, wanted;
static int ends[2];

static void note(int signal) { count++; }

static void catch(int signal, void (*handler)(int)) { CHECK(sigaction(signal, &(struct sigaction){.sa_handler = handler}, NULL) == 0); }

static void block(void) { CHECK(pthread_sigmask(SIG_BLOCK, &wanted, NULL) == 0); }

static void ring_soon(void) { CHECK(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1000}, NULL) == 0); }

/* As on one machine, `epoll_pwait` may wake for a signal that another thread has taken. */
static void wait_unmasked(int manner) {
    for (int before = count; count == before;) {
        if (manner == 0) CHECK(ppoll(NULL, 0, NULL, &none) < 0);
        if (manner == 1) CHECK(pselect(0, NULL, NULL, NULL, NULL, &none) < 0);
        if (manner == 2) CHECK(epoll_pwait(epoll_create1(0), &(struct epoll_event){0}, 1, -1, &none) < 0);
        if (manner == 3) CHECK(ppoll(&(struct pollfd){ends[0], POLLIN}, 1, NULL, &none) < 0);
    }
}

/* An event loop that is busy as its own timer runs out, and then waits for a signal from `main`'s. */
static void *loop(void *pipe_to_main) {
    for (int manner = 0; manner < 4; manner++) {
        ring_soon(), usleep(400000), wait_unmasked(manner);
        CHECK(write((long)pipe_to_main, "x", 1) == 1);
        wait_unmasked(manner);
        printf("%d\n", count);
    }
    CHECK(close((long)pipe_to_main) == 0);
    return NULL;
}

/* `main` is never at rest. */
static void event_loop(void) {
    int told[2];
    char byte;
    CHECK(pipe(ends) == 0 && pipe(told) == 0);
    catch(SIGALRM, note), block();
    pthread_t thread = start(loop, (void *)(long)told[1]);
    for (;;) {
        if (poll(&(struct pollfd){told[0], POLLIN}, 1, 10) == 0) continue;
        if (read(told[0], &byte, 1) != 1) break;
        ring_soon();
    }
    finish(thread);
}

static void reap(int signal) {
    int kept = errno, status;
    while (waitpid(-1, &status, WNOHANG) > 0) count++, statuses += WEXITSTATUS(status);
    errno = kept;
}

static void *start_child(void *stays) {
    pid_t child;
    CHECK(posix_spawnp(&child, "sh", NULL, NULL, (char *[]){"sh", "-c", "sleep 0.1; exit 3", NULL}, environ) == 0);
    while (stays) pause();
    return NULL;
}

static void *await_children(void *unused) {
    start(start_child, "stays"), finish(start(start_child, NULL));
    while (count < 2) sigsuspend(&none);
    printf("%d\n", statuses);
    return unused;
}

static void reaper(void) { catch(SIGCHLD, reap), block(), await_children(NULL), finish(start(await_children, NULL)); }

static void *await_signal(void *unused) {
    while (!count) sigsuspend(&none);
    puts("told to stop");
    return unused;
}

static void own_sigterm(void) {
    catch(SIGTERM, note), block();
    for (int i = 0; i < 3; i++) {
        CHECK(kill(getpid(), SIGTERM) == 0);
        finish(start(await_signal, NULL));
    }
}

static volatile sig_atomic_t is_late;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t never = PTHREAD_COND_INITIALIZER, idle = PTHREAD_COND_INITIALIZER;
static int is_idle;

static void note_lateness(int signal) { is_late = 1; }

static void *stay_idle(void *unused) {
    for (pthread_mutex_lock(&mutex);; pthread_cond_wait(&never, &mutex)) is_idle = 1, pthread_cond_signal(&idle);
    return unused;
}

static void start_idler(void) {
    start(stay_idle, NULL), pthread_mutex_lock(&mutex);
    while (!is_idle) pthread_cond_wait(&idle, &mutex);
    pthread_mutex_unlock(&mutex);
}

static void slow_input(void) {
    catch(SIGALRM, note_lateness), start_idler(), block(), ring_soon();
    CHECK(poll(NULL, 0, 3000) == 0 && pthread_sigmask(SIG_UNBLOCK, &wanted, NULL) == 0);
    while (!is_late) usleep(1000);
}

static void *put_off(void *unused) {
    block(), ring_soon(), usleep(1000000);
    CHECK(pthread_sigmask(SIG_UNBLOCK, &wanted, NULL) == 0);
    while (!is_late) usleep(1000);
    pthread_mutex_lock(&mutex), is_idle = 1, pthread_cond_signal(&idle), pthread_mutex_unlock(&mutex);
    CHECK(write(ends[1], "x", 1) == 1);
    return unused;
}

/* A thread puts its own timer's signal off, while `main` waits for that thread in one way or another. */
static pthread_t start_putting_off(void) {
    CHECK(signal(SIGALRM, note_lateness) != SIG_ERR && pipe(ends) == 0);
    return start(put_off, NULL);
}

static void put_off_in_join(void) { finish(start_putting_off()); }

static void put_off_in_read(void) { start_putting_off(), read(ends[0], &(char){0}, 1); }

static void put_off_in_wait(void) {
    start_putting_off(), pthread_mutex_lock(&mutex);
    while (!is_idle) pthread_cond_wait(&idle, &mutex);
}

static void *doze(void *unused) {
    for (;;) sleep(1000);
    return unused;
}

static void put_off_in_sleep(void) {
    start_putting_off();
    while (poll(&(struct pollfd){ends[0], POLLIN}, 1, -1) < 0) {}
}

/* `main` has blocked the signal, and a third thread is idle. */
static void put_off_beside_idler(void) {
    CHECK(signal(SIGALRM, note_lateness) != SIG_ERR && pipe(ends) == 0);
    start_idler(), block(), finish(start(put_off, NULL));
}

/* `main` has blocked its signal for good, and never waits for anything. */
static void sleeper(void) {
    catch(SIGALRM, note_lateness), start(doze, NULL), block(), usleep(300000), ring_soon();
    while (!is_late) usleep(1000);
}

static void tell(int signal) { is_late = 1, write(ends[1], "x", 1); }

static void *block_for_good(void *stays) {
    block(), ring_soon();
    while (stays) pause();
    CHECK(read(ends[0], &(char){0}, 1) == 1 && is_late);
    return NULL;
}

static void blocked_beside_read(void) {
    CHECK(signal(SIGALRM, tell) != SIG_ERR && pipe(ends) == 0);
    start(block_for_good, "stays");
    CHECK(read(ends[0], &(char){0}, 1) == 1 && is_late);
}

static void blocked_beside_join(void) {
    CHECK(signal(SIGALRM, tell) != SIG_ERR && pipe(ends) == 0);
    finish(start(block_for_good, NULL));
}

static void *set_ticker(void *unused) {
    timer_t timer;
    CHECK(timer_create(CLOCK_MONOTONIC, NULL, &timer) == 0);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){{0, 5000000}, {0, 5000000}}, NULL) == 0);
    return unused;
}

static void ticks(void) {
    int signal;
    block(), finish(start(set_ticker, NULL));
    for (int i = 0; i < 400; i++) CHECK(sigwait(&wanted, &signal) == 0);
}

static void *ask_to_stop(void *is_its_own) {
    usleep(300000);
    CHECK(kill(getpid(), SIGTERM) == 0 && (count || !is_its_own));
    return NULL;
}

static void *ask_at_gate(void *gate) { return pthread_barrier_wait(gate), ask_to_stop("its own"); }

/* `main` takes what a thread sends to the program. If it has blocked that, the sender has it before `kill` returns. */
static void woken_by_kill(void) {
    catch(SIGTERM, note);
    pthread_barrier_t gate;
    CHECK(pthread_barrier_init(&gate, NULL, 2) == 0);
    pthread_t sender = start(ask_to_stop, NULL);
    while (!count) usleep(1000);
    finish(sender);
    sender = start(ask_at_gate, &gate);
    block(), pthread_barrier_wait(&gate), finish(sender);
    CHECK(count == 1);
}

int main(int count, char **arguments) {
#define STORY(name) (!strcmp(arguments[1], #name) ? name() : (void)0)
    CHECK(count == 2);
    sigaddset(&wanted, SIGALRM), sigaddset(&wanted, SIGCHLD), sigaddset(&wanted, SIGTERM);
    STORY(event_loop), STORY(reaper), STORY(own_sigterm), STORY(slow_input), STORY(ticks);
    STORY(put_off_in_join), STORY(put_off_in_read), STORY(put_off_in_wait), STORY(put_off_in_sleep);
    STORY(put_off_beside_idler), STORY(sleeper), STORY(blocked_beside_read), STORY(blocked_beside_join), STORY(woken_by_kill);
}

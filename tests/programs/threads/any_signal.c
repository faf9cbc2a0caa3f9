/* A signal reaches the thread that it is sent to, or any thread that will take it. */
#include "common.h"
#include <semaphore.h>
#include <signal.h>

static pthread_barrier_t barrier;
static sigset_t both;
static sem_t handled;
static pid_t process;
static int ends[2], note;
static __thread volatile int taken;

static void handle(int signal) { taken = signal, sem_post(&handled); }

static void install(int flags) { sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle, .sa_flags = flags}, NULL); }

static void *await_two(void *unused) {
    siginfo_t info;
    int signal;
    CHECK(sigwait(&both, &signal) == 0 && signal == SIGUSR1 && note == 1);
    pthread_barrier_wait(&barrier);
    CHECK(sigwaitinfo(&both, &info) == SIGUSR2 && info.si_value.sival_int == 77 && note == 2);
    return unused;
}

/* The first is sent before the thread can have started. */
static void to_a_thread(void) {
    pthread_t thread = start(await_two, NULL);
    note = 1;
    CHECK(pthread_kill(thread, SIGUSR1) == 0 && pthread_kill(thread, 1000) == EINVAL);
    pthread_barrier_wait(&barrier);
    usleep(30000), note = 2;
    CHECK(pthread_sigqueue(thread, SIGUSR2, (union sigval){77}) == 0);
    finish(thread);
}

static void *send_two(void *unused) {
    note = 1;
    CHECK(kill(process, SIGUSR1) == 0);
    pthread_barrier_wait(&barrier);
    note = 2;
    CHECK(sigqueue(getpid(), SIGUSR2, (union sigval){77}) == 0);
    return unused;
}

static void to_the_program(void) {
    pthread_t waiter = start(await_two, NULL), sender = start(send_two, NULL);
    finish(waiter), finish(sender);
    sender = start(send_two, NULL);
    await_two(NULL), finish(sender);
}

static void *read_byte(void *unused) {
    char byte;
    pthread_sigmask(SIG_UNBLOCK, &both, NULL);
    long count = read(ends[0], &byte, 1);
    CHECK(taken == SIGUSR1 && (count == 1 || errno == EINTR));
    return (void *)count;
}

static void interrupting(void) {
    CHECK(pipe(ends) == 0);
    install(0);
    pthread_t reader = start(read_byte, NULL);
    void *count;
    while (pthread_tryjoin_np(reader, &count) == EBUSY) pthread_kill(reader, SIGUSR1), usleep(20000);
    CHECK((long)count == -1);
    while (sem_trywait(&handled) == 0) {}
    install(SA_RESTART);
    reader = start(read_byte, NULL);
    for (int i = 0; i < 3; i++) usleep(20000), pthread_kill(reader, SIGUSR1), sem_wait(&handled);
    /* No other thread would take this one. */
    kill(process, SIGUSR1), sem_wait(&handled);
    CHECK(write(ends[1], "x", 1) == 1 && (long)finish(reader) == 1);
}

static void *unblock(void *unused) {
    pthread_sigmask(SIG_UNBLOCK, &both, NULL);
    CHECK(taken == SIGUSR1);
    return unused;
}

static void *signal_main(void *main) { return (void *)(long)pthread_kill(*(pthread_t *)main, SIGUSR1); }

static void pending(void) {
    sigset_t none = {0};
    pthread_t self = pthread_self();
    kill(process, SIGUSR1);
    finish(start(unblock, NULL));
    CHECK(taken == 0 && finish(start(signal_main, &self)) == NULL);
    CHECK(sigsuspend(&none) == -1 && taken == SIGUSR1);
}

static void linger(int signal) { handle(signal), usleep(300000); }

static void *read_in_the_open(void *unused) {
    char byte;
    pthread_sigmask(SIG_UNBLOCK, &both, NULL);
    return (void *)read(ends[0], &byte, 1);
}

/* The only thread that would take the second signal is still in its handler for the first. */
static void during_a_handler(void) {
    while (sem_trywait(&handled) == 0) {}
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = linger, .sa_flags = SA_RESTART}, NULL);
    pthread_t reader = start(read_in_the_open, NULL);
    pthread_kill(reader, SIGUSR1), sem_wait(&handled);
    kill(process, SIGUSR1), sem_wait(&handled);
    CHECK(write(ends[1], "x", 1) == 1 && (long)finish(reader) == 1);
}

static void *read_as_created(void *unused) {
    char byte;
    pthread_barrier_wait(&barrier);
    return (void *)read(ends[0], &byte, 1);
}

static void signal_program_once(int signal) {
    static __thread int calls;
    if (calls++ == 0) kill(process, signal);
    handle(signal);
}

/* The same for a thread that never unblocked it itself, and for one whose handler sends it. */
static void after_a_handler(void (*handler)(int), int more) {
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handler, .sa_flags = SA_RESTART}, NULL);
    pthread_sigmask(SIG_UNBLOCK, &both, NULL);
    pthread_t reader = start(read_as_created, NULL);
    pthread_sigmask(SIG_BLOCK, &both, NULL);
    pthread_barrier_wait(&barrier), usleep(30000);
    pthread_kill(reader, SIGUSR1), sem_wait(&handled);
    if (more) kill(process, SIGUSR1);
    sem_wait(&handled);
    CHECK(write(ends[1], "x", 1) == 1 && (long)finish(reader) == 1);
}

int main(void) {
    process = getpid();
    sem_init(&handled, 0, 0), pthread_barrier_init(&barrier, NULL, 2);
    sigemptyset(&both), sigaddset(&both, SIGUSR1), sigaddset(&both, SIGUSR2);
    pthread_sigmask(SIG_BLOCK, &both, NULL);
    to_a_thread(), to_the_program(), interrupting(), pending(), during_a_handler();
    after_a_handler(linger, 1), after_a_handler(signal_program_once, 0);
    puts("all were taken");
}

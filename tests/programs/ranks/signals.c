/* The program's own faults, signals and children, beside the runtime's. */
#include "check.h"
#include "../asked_stack.h"
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>

enum { PAGES = 200 };

static volatile char *pages(void) { return region("pages", PAGES * PAGE); }

static void use_shared_memory(void) {
    volatile char *bytes = pages();
    for (int page = 0; page < PAGES; page++) {
        errno = page;
        bytes[page * PAGE + rank] = 1;
        EQUAL(*(volatile int *)&errno, page);
    }
    BARRIER();
    for (int page = 0; page < PAGES; page++) EQUAL(bytes[page * PAGE + (rank + 1) % ranks], 1);
}

static int recurse(volatile int depth) {
    volatile char frame[1000] = {depth};
    return depth < 0 ? 0 : recurse(depth + 1) + frame[0];
}

/* Rank 1 makes mistake number `size`. */
static void crash(void) {
    OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
    OK(setrlimit(RLIMIT_STACK, &(struct rlimit){MEGABYTE, MEGABYTE}));
    use_shared_memory();
    if (rank == 1) {
        volatile char *volatile null = NULL;
        if (size == 0) *null = 1;
        if (size == 1) pages()[1 << 30] = 1;
        if (size == 2) ((void (*)(void))pages())();
        if (size == 3) recurse(0);
        if (size == 4) raise(SIGSEGV);
        if (size == 5) *(volatile char *)mmap(NULL, PAGE, PROT_WRITE, MAP_SHARED, fileno(tmpfile()), 0) = 1;
    }
    BARRIER();
}

static sigjmp_buf recovery;
static void *volatile faulted_at;

static void recover(int signal, siginfo_t *info, void *context) {
    faulted_at = info->si_addr;
    siglongjmp(recovery, signal);
}

/* This runs before the process has joined its job. */
__attribute__((constructor)) static void install_early(int argc, char **argv) {
    if (argc < 2 || strcmp(argv[1], "own_handlers_get_only_real_faults")) return;
    OK(sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = recover, .sa_flags = SA_SIGINFO}, NULL));
}

static void own_handlers_get_only_real_faults(void) {
    static char tiny[PAGE];
    struct sigaction action;
    OK(sigaction(SIGSEGV, NULL, &action));
    CHECK(action.sa_sigaction == recover);
    OK(sigaction(SIGBUS, &action, NULL));
    OK(sigaltstack(&(stack_t){.ss_sp = tiny, .ss_size = sizeof tiny}, NULL));
    volatile char *bad[] = {(char *)8, pages() + (1 << 30)};
    for (volatile int i = 0; i < 2; i++) {
        int signal = sigsetjmp(recovery, 1);
        if (signal == 0) *bad[i] = 1;
        EQUAL(signal, SIGSEGV);
        CHECK(faulted_at == bad[i]);
    }
    OK(sigsetjmp(recovery, 1));
    use_shared_memory();
    CHECK(signal(SIGSEGV, SIG_DFL) == (sighandler_t)(void *)recover);
    CHECK(signal(SIGBUS, SIG_IGN) == (sighandler_t)(void *)recover);
    pages()[ranks + rank] = 1;
}

static void may_all_be_blocked(void) {
    sigset_t all;
    sigfillset(&all);
    OK(rank % 2 ? sigprocmask(SIG_BLOCK, &all, NULL) : pthread_sigmask(SIG_SETMASK, &all, NULL));
    use_shared_memory();
}

static volatile long *shared_ticks, ticks;

static void tick(int signal) {
    ticks++;
    shared_ticks[rank]++;
}

/* A timer's handler writes to a page that every call closes, at any moment in or between the calls. */
static void handlers_may_touch_shared_memory(void) {
    struct { pthread_mutex_t mutex; long value; } *counter = region("counter", sizeof *counter);
    shared_ticks = region("ticks", ranks * sizeof(long));
    struct sigaction action = {.sa_handler = tick};
    sigfillset(&action.sa_mask);
    OK(sigaction(SIGALRM, &action, NULL));
    uint64_t seed = rank;
    for (int i = 0; i < 1000; i++) {
        OK(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1 + draw(&seed) % 200}, NULL));
        OK(pthread_mutex_lock(&counter->mutex));
        counter->value++;
        OK(pthread_mutex_unlock(&counter->mutex));
        while (ticks <= i) usleep(50);
    }
    EQUAL(shared_ticks[rank], 1000);
    BARRIER();
    EQUAL(counter->value, 1000 * ranks);
}

static char *volatile handlers_frame;
static volatile char *ticks_page;

static void note_frame(int signal) {
    handlers_frame = __builtin_frame_address(0);
    ticks_page[rank]++;
}

static void *raise_on_own_stack(void *unused) {
    enum { BYTES = 64 << 10 };
    static char stack[BYTES];
    OK(sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = BYTES}, NULL));
    for (int i = 0; i < 2; i++) {
        OK(raise(SIGUSR1));
        CHECK(stack < handlers_frame && handlers_frame < stack + BYTES);
        OK(raise(SIGUSR2));
        CHECK(handlers_frame < stack || stack + BYTES < handlers_frame);
    }
    return unused;
}

static void a_second_threads_handler_gets_the_stack_that_it_asks_for(void) {
    pthread_t thread;
    ticks_page = pages();
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note_frame, .sa_flags = SA_ONSTACK}, NULL));
    OK(sigaction(SIGUSR2, &(struct sigaction){.sa_handler = note_frame}, NULL));
    OK(pthread_create(&thread, NULL, raise_on_own_stack, NULL));
    OK(pthread_join(thread, NULL));
    BARRIER();
    EQUAL(ticks_page[(rank + 1) % ranks], 4);
}

static sem_t *posted;
static int uses;

/* Each use is a fault and a publication. */
static void use_memory_in_handler(void) {
    ticks_page[uses++ * PAGE + rank] = 1;
    OK(sem_post(posted));
}

static void handlers_run_on_the_stacks_that_they_ask_for(void) {
    pthread_t thread;
    ticks_page = pages();
    posted = region("posted", sizeof *posted);
    if (rank == 0) OK(sem_init(posted, 1, 0));
    BARRIER();
    choose_handlers();
    take_signals(NULL);
    OK(pthread_create(&thread, NULL, take_signals, NULL));
    OK(pthread_join(thread, NULL));
    BARRIER();
    for (int use = 0; use < 2 * USES; use++) {
        EQUAL(ticks_page[use * PAGE + (rank + 1) % ranks], 1);
        OK(sem_trywait(posted));
    }
}

static int status_of_child(int way) {
    int status;
    pid_t child = fork();
    if (child == 0) exit(way == 0 ? 0 : way == 1 ? pages()[0] : *(volatile char *)faulted_at);
    EQUAL(waitpid(child, &status, 0), child);
    return status;
}

/* A child neither leaves the job for its parent, nor is shown wrong data. */
static void children_are_no_part_of_the_job(void) {
    OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
    faulted_at = (void *)pages();
    OK(status_of_child(0));
    CHECK(WEXITSTATUS(status_of_child(1)) != 0);
    EQUAL(WTERMSIG(status_of_child(2)), SIGSEGV);
    OK(system("true"));
    use_shared_memory();
}

MAIN(CASE(crash), CASE(own_handlers_get_only_real_faults), CASE(may_all_be_blocked),
     CASE(handlers_may_touch_shared_memory), CASE(children_are_no_part_of_the_job),
     CASE(a_second_threads_handler_gets_the_stack_that_it_asks_for),
     CASE(handlers_run_on_the_stacks_that_they_ask_for))

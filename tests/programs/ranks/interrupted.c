/* Each atomic instruction on a region interrupts the other ranks. Their programs must see nothing of that but the news. */
#include "check.h"
#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <semaphore.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>

enum { MILLISECONDS = 30 };

static struct {
    long count, is_over;
    char apart[MEGABYTE], buffer[MEGABYTE];
} *shared;

static long load(long *word) { return __atomic_load_n(word, __ATOMIC_ACQUIRE); }

/* Rank 0 does its work, while the others count. */
static void beside_atomics(void (*work)(void)) {
    shared = region("shared", sizeof *shared);
    BARRIER();
    if (rank == 0) work(), __atomic_exchange_n(&shared->is_over, 1, __ATOMIC_SEQ_CST);
    while (!load(&shared->is_over)) __atomic_fetch_add(&shared->count, 1, __ATOMIC_SEQ_CST);
}

static void await_count(void) {
    for (long first = load(&shared->count); load(&shared->count) < first + 3;) {}
}

static void reap(pid_t child) {
    int status;
    EQUAL(waitpid(child, &status, 0), child);
    OK(status);
}

static void write_to_slow_reader(int by_number) {
    int ends[2];
    OK(pipe(ends));
    pid_t child = fork();
    if (child == 0) {
        char buffer[65536];
        close(ends[1]);
        while (read(ends[0], buffer, sizeof buffer) > 0) usleep(2000);
        _exit(0);
    }
    EQUAL(by_number ? syscall(SYS_write, ends[1], shared->buffer, MEGABYTE) : write(ends[1], shared->buffer, MEGABYTE), MEGABYTE);
    close(ends[0]), close(ends[1]);
    reap(child);
}

static void read_with_timeout(void) {
    int ends[2];
    char line[8];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    OK(setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = 3600}, sizeof(struct timeval)));
    pid_t child = fork();
    if (child == 0) usleep(MILLISECONDS * 1000), _exit(write(ends[1], "line\n", 5) != 5);
    FILE *stream = fdopen(ends[0], "r");
    CHECK(fgets(line, sizeof line, stream));
    fclose(stream), close(ends[1]);
    reap(child);
}

static void sleep_in_all_ways(void) {
    const struct timespec span = {.tv_nsec = MILLISECONDS * 1000000};
    struct epoll_event event;
    sigset_t none, unsent;
    sem_t semaphore;
    int watcher = epoll_create1(0);
    sigemptyset(&none), sigemptyset(&unsent), sigaddset(&unsent, SIGUSR2);
    OK(nanosleep(&span, NULL));
    OK(poll(NULL, 0, MILLISECONDS));
    OK(ppoll(NULL, 0, &span, &none));
    OK(pselect(0, NULL, NULL, NULL, &span, &none));
    OK(epoll_pwait(watcher, &event, 1, MILLISECONDS, &none));
    CHECK(sigtimedwait(&unsent, NULL, &span) < 0 && errno == EAGAIN);
    OK(sem_init(&semaphore, 0, 0));
    struct timespec deadline = from_now(CLOCK_REALTIME, MILLISECONDS);
    CHECK(sem_timedwait(&semaphore, &deadline) < 0 && errno == ETIMEDOUT);
    close(watcher);
}

static void make_calls(void) {
    for (long first = load(&shared->count); load(&shared->count) < first + 20;)
        write_to_slow_reader(0), write_to_slow_reader(1), read_with_timeout(), sleep_in_all_ways();
}

static void calls_stay_whole(void) { beside_atomics(make_calls); }

static void *idle(void *unused) {
    for (;;) pause();
    return unused;
}

static void calls_stay_whole_beside_a_thread(void) {
    pthread_t thread;
    OK(pthread_create(&thread, NULL, idle, NULL));
    beside_atomics(make_calls);
}

static void *count_and_tell(void *file) {
    await_count();
    EQUAL(write(*(int *)file, "", 1), 1);
    return NULL;
}

static void wait_for_counting_thread(void) {
    pthread_t thread;
    int ends[2];
    char byte;
    OK(pipe(ends));
    await_count();
    OK(pthread_create(&thread, NULL, count_and_tell, &ends[1]));
    EQUAL(read(ends[0], &byte, 1), 1);
    OK(pthread_join(thread, NULL));
    /* This needs an answer of every thread. */
    OK(setgid(getgid()));
}

static void a_thread_sees_a_flag_while_the_first_waits(void) { beside_atomics(wait_for_counting_thread); }

static jmp_buf out;

static void count_and_jump(int number) { await_count(), _longjmp(out, number); }

static void jump_out_of_wait(void) {
    sigset_t others;
    struct sigaction action = {.sa_handler = count_and_jump};
    sigfillset(&action.sa_mask), sigfillset(&others), sigdelset(&others, SIGUSR1);
    OK(sigaction(SIGUSR1, &action, NULL));
    OK(sigprocmask(SIG_BLOCK, &action.sa_mask, NULL));
    OK(raise(SIGUSR1));
    if (!_setjmp(out)) sigsuspend(&others), CHECK(0);
    await_count();
}

static void a_handler_sees_a_flag_and_may_jump_out_of_a_wait(void) { beside_atomics(jump_out_of_wait); }

static sigjmp_buf timeout;

static void time_out(int number) { siglongjmp(timeout, number); }

static void work_in_slices(void) {
    signal(SIGALRM, time_out);
    for (volatile int slice = 0; slice < 1000; slice++)
        if (!sigsetjmp(timeout, 1))
            for (ualarm(1000, 0);;) continue;
    await_count();
}

static void news_still_comes_after_handlers_have_jumped(void) { beside_atomics(work_in_slices); }

static void look(int number) {
    (void)number;
    if (load(&shared->is_over)) EQUAL(shared->buffer[0], 1), close(creat("seen", 0600));
}

static void *keep_looking(void *unused) {
    while (!load(&shared->is_over)) usleep(1000);
    close(creat("seen", 0600));
    return unused;
}

/* Rank 1 waits for a mutex, and then at a barrier, until its handler has seen a flag. With a size it is a second thread that must see it. */
static void news_comes_while_the_first_thread_waits_for_a_rank(void) {
    pthread_mutex_t *mutex = region("mutex", sizeof *mutex);
    pthread_t thread;
    for (int at_barrier = 0; at_barrier < 2; at_barrier++) {
        shared = region(at_barrier ? "second" : "first", sizeof *shared);
        if (rank == 0) unlink("seen"), OK(pthread_mutex_lock(mutex));
        BARRIER();
        CHECK(!load(&shared->is_over) && !shared->buffer[0]);
        BARRIER();
        if (rank == 0) {
            usleep(10 * MILLISECONDS * 1000);
            shared->buffer[0] = 1, __atomic_exchange_n(&shared->is_over, 1, __ATOMIC_SEQ_CST);
            while (access("seen", F_OK)) usleep(1000);
            OK(pthread_mutex_unlock(mutex));
        } else {
            if (size) OK(pthread_create(&thread, NULL, keep_looking, NULL));
            else signal(SIGALRM, look), ualarm(5000, 5000);
            if (!at_barrier) OK(pthread_mutex_lock(mutex)), OK(pthread_mutex_unlock(mutex));
        }
        BARRIER();
        if (rank == 1 && size) OK(pthread_join(thread, NULL));
        ualarm(0, 0);
        BARRIER();
    }
}

enum { STEPS = 1000, STRIDE = 1 << 16, SECONDS = 4 };
static volatile long *steps;
static long *flag;

/* The rank's other threads get the core late, as on a busy machine. */
static void *follow_steps(void *unused) {
    cpu_set_t core;
    CPU_ZERO(&core);
    CPU_SET(sched_getcpu(), &core);
    DIR *threads = opendir("/proc/self/task");
    for (struct dirent *entry; (entry = readdir(threads));) {
        int thread = atoi(entry->d_name);
        if (thread) sched_setaffinity(thread, sizeof core, &core);
        if (thread && thread != gettid()) sched_setscheduler(thread, SCHED_IDLE, &(struct sched_param){0});
    }
    for (long step, last = 0; (step = load(flag)) >= 0;) {
        if (step == last) continue;
        EQUAL(steps[step * STRIDE], step);
        EQUAL(steps[(step + 1) * STRIDE], -1);
        __atomic_exchange_n(&shared->count, last = step, __ATOMIC_SEQ_CST);
    }
    return unused;
}

static void a_second_thread_sees_no_flag_before_its_data(void) {
    pthread_t thread;
    shared = region("shared", sizeof *shared), steps = region("steps", (STEPS + 2) * STRIDE * sizeof *steps);
    flag = region("flag", MEGABYTE);
    BARRIER();
    if (rank == 1) OK(pthread_create(&thread, NULL, follow_steps, NULL)), OK(pthread_join(thread, NULL));
    for (long step = 1, end = time(NULL) + SECONDS; rank == 0 && step <= STEPS && time(NULL) < end; step++) {
        steps[step * STRIDE] = step, steps[(step + 1) * STRIDE] = -1;
        __atomic_exchange_n(flag, step, __ATOMIC_SEQ_CST);
        while (load(&shared->count) != step) usleep(100);
    }
    if (rank == 0) __atomic_exchange_n(flag, -1, __ATOMIC_SEQ_CST);
}

static pthread_t first;
static volatile int has_cleaned_up;

static void clean_up(void *unused) { (void)unused, has_cleaned_up = 1; }

static void *cancel_first(void *unused) {
    void *result;
    usleep(MILLISECONDS * 1000);
    OK(pthread_cancel(first));
    OK(pthread_join(first, &result));
    CHECK(result == PTHREAD_CANCELED && has_cleaned_up);
    puts("ok");
    return unused;
}

static void cancel_another(void) {
    pthread_t thread;
    OK(pthread_create(&thread, NULL, idle, NULL));
    usleep(MILLISECONDS * 1000);
    OK(pthread_cancel(thread));
    OK(pthread_join(thread, NULL));
    await_count();
}

static void threads_are_still_cancelled(void) {
    pthread_t thread;
    beside_atomics(cancel_another);
    first = pthread_self();
    OK(pthread_create(&thread, NULL, cancel_first, NULL));
    pthread_cleanup_push(clean_up, NULL);
    idle(NULL);
    pthread_cleanup_pop(0);
}

static void *look_for_a_program(void *is_over) {
    while (!*(_Atomic int *)is_over) execlp("missing", "missing", NULL);
    return NULL;
}

static void *cancel_itself(void *unused) {
    OK(pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, NULL));
    OK(pthread_cancel(pthread_self()));
    return unused;
}

/* With so long a path, the one thread is nearly always within an `exec`. */
static void cancel_beside_execs(void) {
    static char path[9001];
    _Atomic int is_over = 0;
    pthread_t looker, thread;
    for (size_t at = 0; at + 3 < sizeof path; at += 3) memcpy(path + at, "/n:", 3);
    OK(setenv("PATH", path, 1));
    /* The first cancellation installs a handler, and so is never ignored. */
    cancel_another();
    OK(pthread_create(&looker, NULL, look_for_a_program, &is_over));
    for (int turn = 0; turn < 10; turn++) {
        void *result;
        OK(pthread_create(&thread, NULL, turn == 5 ? cancel_itself : idle, NULL));
        usleep(MILLISECONDS * 1000);
        if (turn != 5) OK(pthread_cancel(thread));
        OK(pthread_join(thread, &result));
        CHECK(result == PTHREAD_CANCELED);
    }
    is_over = 1;
    OK(pthread_join(looker, NULL));
    await_count();
}

static void threads_are_cancelled_while_another_fails_to_exec(void) { beside_atomics(cancel_beside_execs); }

static void *outlive_first(void *unused) {
    OK(pthread_join(first, NULL));
    puts("ok");
    return unused;
}

static void the_last_thread_ends_the_rank(void) {
    pthread_t thread;
    beside_atomics(await_count);
    first = pthread_self();
    OK(pthread_create(&thread, NULL, outlive_first, NULL));
    pthread_exit(NULL);
}

static volatile int taken;

static void take(int number) { taken += number == SIGSYS && getppid() > 0; }

static void use_signals_and_children(void) {
    sigset_t all, before;
    for (int number = 1; number < 32; number++) signal(number, SIG_DFL);
    CHECK(signal(SIGSYS, take) == SIG_DFL);
    OK(raise(SIGSYS));
    EQUAL(taken, 1);
    sigfillset(&all);
    OK(sigprocmask(SIG_BLOCK, &all, &before));
    OK(system("true"));
    OK(sigprocmask(SIG_SETMASK, &before, NULL));
    /* A child begins with no signal blocked. */
    OK(system("exec grep -q 'SigBlk:.0*$' /proc/self/status"));
    pid_t child = vfork();
    if (child == 0) _exit(0);
    reap(child);
    CHECK(syscall(SYS_rt_sigprocmask, -1, 8, 0, 8) < 0 && errno == EFAULT);
    await_count();
}

static void signals_and_children_are_still_the_programs(void) { beside_atomics(use_signals_and_children); }

/* The new program waits until the other rank has made an atomic that came after the `exec`. */
static void a_program_that_replaces_a_rank_is_not_killed(void) {
    shared = region("shared", sizeof *shared);
    BARRIER();
    if (rank == 0) {
        CHECK(execl("/nowhere", "nothing", NULL) < 0);
        await_count();
        execlp("sh", "sh", "-c", ": >replaced; until [ -e counted ]; do sleep 0.01; done; echo ok", NULL);
    }
    for (int is_replaced = 0; !is_replaced; __atomic_fetch_add(&shared->count, 1, __ATOMIC_SEQ_CST)) is_replaced = !access("replaced", F_OK);
    fclose(fopen("counted", "w"));
}

MAIN(CASE(a_program_that_replaces_a_rank_is_not_killed), CASE(threads_are_cancelled_while_another_fails_to_exec),
     CASE(news_still_comes_after_handlers_have_jumped), CASE(news_comes_while_the_first_thread_waits_for_a_rank),
     CASE(a_second_thread_sees_no_flag_before_its_data),
     CASE(calls_stay_whole), CASE(calls_stay_whole_beside_a_thread), CASE(a_thread_sees_a_flag_while_the_first_waits),
     CASE(a_handler_sees_a_flag_and_may_jump_out_of_a_wait), CASE(threads_are_still_cancelled), CASE(the_last_thread_ends_the_rank),
     CASE(signals_and_children_are_still_the_programs))

/* System calls are made exactly once, on shared memory that is absent, too large to cache, or taken away meanwhile. */
#include "common.h"
#include <setjmp.h>
#include <signal.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

enum { STEPS = 20, LARGE = 24 << 20 };
static pthread_barrier_t barrier;
static char *text;
static _Alignas(4096) struct { long steps, constant; int status; char rest[4000]; } page;

static void *fill(void *unused) { return memset(text, 'x', LARGE), unused; }

/* Rewriting the page makes it this thread's alone, until the other reads it during the wait. */
static void *wait_for_child(void *unused) {
    pid_t child;
    for (int i = 0; i < STEPS; i++) page.steps++, pthread_barrier_wait(&barrier);
    CHECK(posix_spawnp(&child, "sh", NULL, NULL, (char *[]){"sh", "-c", "sleep 0.4; exit 7", NULL}, environ) == 0);
    CHECK(waitpid(child, &page.status, 0) == child && WEXITSTATUS(page.status) == 7);
    return unused;
}

static void *read_late(void *unused) {
    for (int i = 0; i < STEPS; i++) pthread_barrier_wait(&barrier);
    usleep(150000);
    return (void *)*(volatile long *)&page.constant;
}

static void print_more_than_is_cached(void) {
    struct stat status;
    FILE *file = fopen("large.txt", "w");
    CHECK(fprintf(file, "<%s>", text) == LARGE + 2 && fflush(file) == 0);
    CHECK(dprintf(fileno(file), "<%s>", text) == LARGE + 2);
    CHECK(fstat(fileno(file), &status) == 0 && status.st_size == 2 * (LARGE + 2));
}

static void pass_messages(void) {
    enum { BYTES = 20000 };
    int ends[2];
    char *received = calloc(1, 1 << 20);
    struct iovec out = {text + LARGE / 2, BYTES}, in = {received + BYTES, BYTES};
    struct mmsghdr sending = {{.msg_iov = &out, .msg_iovlen = 1}}, receiving = {{.msg_iov = &in, .msg_iovlen = 1}};
    CHECK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) == 0 && sendmmsg(ends[0], &sending, 1, 0) == 1);
    CHECK(recvmmsg(ends[1], &receiving, 1, 0, NULL) == 1 && receiving.msg_len == BYTES);
    CHECK(strlen(received + BYTES) == BYTES);
}

static sigjmp_buf timed_out;
static void return_at_once(int signal) { (void)signal; }
static void jump_out(int signal) { siglongjmp(timed_out, signal); }

static void interrupt_reads(void) {
    int ends[2];
    CHECK(pipe(ends) == 0 && sigaction(SIGALRM, &(struct sigaction){.sa_handler = return_at_once}, NULL) == 0);
    ualarm(20000, 20000);
    CHECK(syscall(SYS_read, ends[0], text, 8192) == -1 && errno == EINTR);
    if (!sigsetjmp(timed_out, 1)) signal(SIGALRM, jump_out), syscall(SYS_read, ends[0], text, 8192);
    signal(SIGALRM, SIG_IGN);
    ualarm(0, 0);
}

/* The child uses a large block that another thread has filled, after it has closed all its descriptors. */
static void *fork_and_exec(void *unused) {
    int status;
    char *command = strcpy(malloc(16384), "echo ${#0}");
    if (!fork()) {
        closefrom(3);
        text[100000] = 0;
        execlp("sh", "sh", "-c", command, text, NULL);
        _exit(127);
    }
    CHECK(wait(&status) > 0 && status == 0 && text[100000] == 'x');
    return unused;
}

int main(void) {
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t waiter = start(wait_for_child, NULL), reader = start(read_late, NULL);
    finish(waiter), finish(reader);
    text = calloc(1, LARGE + 1);
    finish(start(fill, NULL));
    pass_messages();
    interrupt_reads();
    print_more_than_is_cached();
    fork_and_exec(NULL);
    finish(start(fork_and_exec, NULL));
    return 0;
}

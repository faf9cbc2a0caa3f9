// Tells the kernel all that it keeps for a process or a thread, says "at one", and looks at it again once there is a file of that name.
// A rank has a second thread that does the same.
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <assert.h>
#include <errno.h>
#include <linux/futex.h>
#include <linux/membarrier.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096, POPULATE_READ = 22, GUARD_INSTALL = 102, GET_PERMISSIONS = 0x1022, ASK_PERMISSION = 0x1023, TILES = 18, PREFERRED = 1 };

// This is private memory in a threads program too.
static __thread char pages[3 * PAGE];
static pthread_barrier_t ready;
// As in glibc 2.43, the word that the kernel clears at a thread's end is not the one with its id.
static volatile int exit_word = 1;

static void await_cue(void) {
    while (access("one", F_OK) != 0) usleep(10000);
}

static void describe_thread(char *text) {
    char name[16];
    unsigned long base = 0, nodes = 0;
    int policy = -1;
    prctl(PR_GET_NAME, name), syscall(SYS_arch_prctl, ARCH_GET_GS, &base), syscall(SYS_get_mempolicy, &policy, &nodes, 65, 0, 0);
    sprintf(text, "%s %lx %d %lx %x %d", name, base, policy, nodes, personality(0xffffffff), prctl(PR_GET_TIMERSLACK));
}

static void *keep_thread(void *name) {
    char before[200], after[200];
    unsigned long first_node = 1;
    prctl(PR_SET_NAME, name), syscall(SYS_arch_prctl, ARCH_SET_GS, name), syscall(SYS_set_mempolicy, PREFERRED, &first_node, 65);
    personality(personality(0xffffffff) | UNAME26), prctl(PR_SET_TIMERSLACK, 1234);
    describe_thread(before);
    if (!strcmp(name, "second")) syscall(SYS_set_tid_address, &exit_word);
    if (pthread_barrier_wait(&ready)) fputs("at one\n", stderr);
    await_cue(), describe_thread(after);
    if (strcmp(before, after)) printf("%s has become %s\n", before, after);
    return NULL;
}

static void describe_process(char *text, char *guard) {
    unsigned long features = 0;
    int is_subreaper = 0, key = pkey_alloc(0, 0);
    syscall(SYS_arch_prctl, GET_PERMISSIONS, &features), prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper), pkey_free(key);
    long readable = madvise(guard, PAGE, POPULATE_READ), fenced = syscall(SYS_membarrier, MEMBARRIER_CMD_QUERY, 0, 0);
    if (fenced > 0) fenced = syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0);
    sprintf(text, "%lx %d %d %ld %ld %d", features, is_subreaper, key, readable, fenced, prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0));
}

int main(int count, char **arguments) {
    char before[200], after[200], *guard = (char *)(((uintptr_t)pages + PAGE - 1) & -(uintptr_t)PAGE);
    int is_rank = !strcmp(arguments[count - 1], "rank");
    // A kernel or a processor that lacks one of these says the same both times.
    syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0), syscall(SYS_arch_prctl, ASK_PERMISSION, TILES);
    prctl(PR_SET_CHILD_SUBREAPER, 1), prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0), pkey_alloc(0, 0), madvise(guard, PAGE, GUARD_INSTALL);
    describe_process(before, guard);
    pthread_t thread;
    pthread_barrier_init(&ready, NULL, 1 + is_rank);
    assert(!is_rank || pthread_create(&thread, NULL, keep_thread, "second") == 0);
    keep_thread("first");
    while (is_rank && exit_word) syscall(SYS_futex, &exit_word, FUTEX_WAIT, 1, NULL);
    describe_process(after, guard);
    if (strcmp(before, after)) printf("%s has become %s\n", before, after);
    return puts("done") < 0;
}

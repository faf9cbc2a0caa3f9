/* unseen_rank WAY: each rank adds one to a count in a region, by code that it gets without a call of mmap, mprotect or dlsym. */
#define _GNU_SOURCE
#include <assert.h>
#include <dlfcn.h>
#include <errno.h>
#include <lockclock.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096, DATA = PROT_READ | PROT_WRITE, CODE = DATA | PROT_EXEC, PRIVATE = MAP_PRIVATE | MAP_ANONYMOUS };

static struct { long count, beside[3]; } *shared;
static _Atomic int has_begun, has_loaded;

static long raw(long number, long a, long b, long c, long d, long e) {
    register long fourth __asm__("r10") = d, fifth __asm__("r8") = e, sixth __asm__("r9") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(fourth), "r"(fifth), "r"(sixth) : "rcx", "r11", "memory");
    return number;
}

static void *executable(const char *way) {
    if (!strcmp(way, "raw-mmap")) return (void *)raw(SYS_mmap, 0, PAGE, CODE, PRIVATE, -1);
    if (!strcmp(way, "syscall")) return (void *)syscall(SYS_mmap, 0, PAGE, CODE, PRIVATE, -1, 0);
    void *page = mmap(NULL, PAGE, DATA, PRIVATE, -1, 0);
    assert(!(strcmp(way, "raw-mprotect") ? pkey_mprotect(page, PAGE, CODE, -1) : raw(SYS_mprotect, (long)page, PAGE, CODE, 0, 0)));
    return page;
}

/* The other calls of the same instruction work as ever, even with all signals blocked. */
static void make_other_calls(void) {
    unsigned long all = ~0ul, before, during;
    assert(raw(SYS_rt_sigprocmask, SIG_BLOCK, (long)&all, (long)&before, sizeof all, 0) == 0);
    assert(raw(SYS_close, -1, 0, 0, 0, 0) == -EBADF && raw(SYS_getuid, 0, 0, 0, 0, 0) == getuid());
    assert(raw(SYS_mmap, 0, 0, CODE, PRIVATE, -1) == -EINVAL);
    assert(raw(SYS_rt_sigprocmask, SIG_SETMASK, (long)&before, (long)&during, sizeof all, 0) == 0 && during >> (SIGUSR1 - 1) & 1);
}

/* Keeps the count's page open, if it can. */
static void *store_beside(void *own) {
    for (; !has_loaded; has_begun = 1) ++*(long *)own;
    return NULL;
}

static void load(int is_beside_thread) {
    char address[32];
    pthread_t thread;
    sprintf(address, "%ld", (long)&shared->count);
    setenv("COUNT", address, 1);
    if (is_beside_thread) assert(!pthread_create(&thread, NULL, store_beside, &shared->beside[lockclock_rank()]));
    while (is_beside_thread && !has_begun) usleep(1000);
    if (!is_beside_thread) shared->beside[lockclock_rank()] = 1;
    assert(dlopen("./libplugin.so", RTLD_NOW));
    has_loaded = 1;
    if (is_beside_thread) assert(!pthread_join(thread, NULL));
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    shared = lockclock_region("count", sizeof *shared);
    assert(shared && !shared->count && !lockclock_barrier());
    if (!strncmp(way, "load", 4)) load(!strcmp(way, "load-beside-a-thread"));
    else if (!strcmp(way, "raw-others")) make_other_calls(), __atomic_fetch_add(&shared->count, 1, __ATOMIC_SEQ_CST);
    else ((void (*)(long *))memcpy(executable(way), "\xf0\x48\xff\x07\xc3" /* lock incq (%rdi); ret */, 5))(&shared->count);
    assert(!lockclock_barrier());
    if (lockclock_rank() == 0) printf("%ld\n", shared->count);
}

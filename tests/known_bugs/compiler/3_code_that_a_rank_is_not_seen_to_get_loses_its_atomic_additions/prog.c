#include "common.h"
#include <dlfcn.h>

typedef void Add(long *);

/* lock incq (%rdi); ret */
static Add *generate(void) {
    register long flags __asm__("r10") = MAP_PRIVATE | MAP_ANONYMOUS, file __asm__("r8") = -1, offset __asm__("r9") = 0;
    void *code = (void *)SYS_mmap;
    __asm__ volatile("syscall" : "+a"(code) : "D"(0), "S"(4096), "d"(7), "r"(flags), "r"(file), "r"(offset) : "rcx", "r11", "memory");
    return memcpy(code, "\xf0\x48\xff\x07\xc3", 5);
}

int main(int argc, char **argv) {
    long *count = lockclock_region("count", sizeof *count);
    char address[32];
    NEED(!*(volatile long *)count);
    lockclock_barrier();
    if (!strcmp(argv[1], "generated")) generate()(count);
    if (!strcmp(argv[1], "constructor")) sprintf(address, "%ld", (long)count), setenv("COUNT", address, 1), dlopen("./libmarked.so", RTLD_NOW);
    if (IS_CONTROL) __atomic_fetch_add(count, 1, __ATOMIC_SEQ_CST);
    lockclock_barrier();
    if (!lockclock_rank()) ANSWER(*count == 3, "three ranks have counted to %ld", *count);
}

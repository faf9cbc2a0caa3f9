/* With -DLIBRARY it is a library that finds written pages by protecting them. The argument has it make only a guard page. */
#include "common.h"
#include <signal.h>
#include <sys/mman.h>

enum { PAGE = 4096 };

void protect(void *page, int access);

#ifdef LIBRARY
static void on_fault(int signal, siginfo_t *about, void *context) {
    mprotect((void *)((uintptr_t)about->si_addr / PAGE * PAGE), PAGE, PROT_READ | PROT_WRITE);
}

void protect(void *page, int access) {
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL);
    CHECK(mprotect(page, PAGE, access) == 0);
}
#else
int main(int count, char **arguments) {
    protect(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), count > 1 ? PROT_NONE : PROT_READ);
}
#endif

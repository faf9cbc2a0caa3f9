/* Blocks all signals around a system call as it names a scratch file, as glibc 2.41 does to ask for random bytes. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>

int mkostemp(char *name, int flags) {
    sigset_t all, before;
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, &before);
    munmap(mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4096);
    sigprocmask(SIG_SETMASK, &before, NULL);
    return mkostemps(name, 0, flags);
}

// `main` maps memory by the system call itself, again and again. With an argument it hands the last to a thread.
#include "staging.h"

#include <sys/mman.h>
#include <sys/syscall.h>

static long *words;

static void *add(void *unused) { return words[0]++, unused; }

int main(int count, char **arguments) {
    for (int i = 0; i < 100; i++) {
        if (words) syscall(SYS_munmap, words, 5000L);
        words = (long *)syscall(SYS_mmap, 0L, 5000L, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1L, 0L);
        words[0] += i;
    }
    if (count > 1) pthread_join(spawn(add), NULL);
    printf("%ld\n", words[0]);
}

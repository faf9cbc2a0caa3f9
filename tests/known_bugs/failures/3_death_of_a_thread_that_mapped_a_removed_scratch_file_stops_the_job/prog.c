/* A thread maps a scratch file, removes it, saves a result there and dies. `main` adds to that result. */
#include "common.h"

MUTEX(lock);
static long *sum;

static void *work(void *unused) {
    int file = open("scratch", O_RDWR | O_CREAT | O_TRUNC, 0600);
    NEED(file >= 0 && !ftruncate(file, 4096));
    long *mapped = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    NEED(mapped != MAP_FAILED && !close(file) && (control || !unlink("scratch")));
    LOCK(&lock);
    *(sum = mapped) = 40;
    UNLOCK(&lock);
    die();
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    lockclock_handles_deaths();
    NEED(pthread_join(spawn(work, 0), 0) == EOWNERDEAD);
    LOCK(&lock);
    long total = *sum += 2;
    UNLOCK(&lock);
    munmap(sum, 4096);
    ANSWER(total == 42, "a sum of %ld", total);
}

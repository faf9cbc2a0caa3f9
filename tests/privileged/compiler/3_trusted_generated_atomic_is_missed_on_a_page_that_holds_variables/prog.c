/* Each thread generates a function that stores to its own page, runs it, and then adds an atomic increment to the same page. The control writes both first. */
#include "common.h"

static long count;
static pthread_barrier_t barrier;

static void *add(void *unused) {
    char *page = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    const char increment[] = "\xf0\x48\xff\x07\xc3"; /* lock incq (%rdi); ret */
    memcpy(page, "\x48\xff\x07\xc3", 4);            /* incq (%rdi); ret */
    if (control) memcpy(page + 4, increment, 5);
    ((void (*)(char *))page)(page + 2048);
    memcpy(page + 4, increment, 5);
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < 100; i++) ((void (*)(long *))(page + 4))(&count);
    pthread_barrier_wait(&barrier);
    return 0;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    pthread_barrier_init(&barrier, 0, 3);
    pthread_t threads[3];
    for (int i = 0; i < 3; i++) threads[i] = spawn(add, 0);
    for (int i = 0; i < 3; i++) join(threads[i]);
    ANSWER(count == 300, "300 atomic increments give %ld", count);
}

/* Each thread makes its own kernel, of `lock incq (%rdi)`, and counts with it. It first calls an empty one on the same page. */
#include "../threads/common.h"
#include <string.h>
#include <sys/mman.h>

static long count;
static pthread_barrier_t all;

static void *add(void *unused) {
    char *code = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(code, "\xf0\x48\xff\x07\xc3\xc3", 6);
    ((void (*)(void))(code + 5))();
    for (int round = 0; round < 10; round++) pthread_barrier_wait(&all), ((void (*)(long *))code)(&count);
    return unused;
}

int main(void) {
    pthread_barrier_init(&all, NULL, 3);
    pthread_t threads[] = {start(add, NULL), start(add, NULL), start(add, NULL)};
    for (int index = 0; index < 3; index++) finish(threads[index]);
    printf("%ld\n", count);
}

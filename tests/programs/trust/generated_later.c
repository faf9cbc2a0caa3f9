/* Each thread runs an empty function on a page that stays writable, and then adds a kernel to it in the way that is named. */
#include "../threads/common.h"
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static const char ATOMIC[] = "\xf0\x48\xff\x07\xc3"; /* lock incq (%rdi); ret */
static const char PLAIN[] = "\x48\xff\x07\xc3";      /* incq (%rdi); ret */
static long count;
static pthread_barrier_t all;

static void call(char *code, long *word) { ((void (*)(long *))code)(word); }

static void *add(void *way) {
    char *code = mmap(NULL, 8192, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    code[0] = '\xc3';
    call(code, NULL);
    if (!strcmp(way, "data")) {
        /* One page is written by its own code, and the other between all its calls. */
        long *own = (long *)(code + 6144), *other = (long *)(code + 2048);
        code[1] = code[4096 + 4] = '\xf4';
        memcpy(code + 4096, PLAIN, 4);
        for (int round = 0; round < 5000000; round++) call(code + 4096, own), call(code + 4096, other), call(code, NULL);
        __atomic_fetch_add(&count, (*own + *other) / 1000000, __ATOMIC_SEQ_CST);
        return NULL;
    }
    int ends[2];
    if (!strcmp(way, "store")) memcpy(code + 1, ATOMIC, 5);
    else if (pipe(ends) || write(ends[1], ATOMIC, 5) != 5 || read(ends[0], code + 1, 5) != 5) abort();
    for (int round = 0; round < 10; round++) pthread_barrier_wait(&all), call(code + 1, &count);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_barrier_init(&all, NULL, 3);
    char *way = argv[argc - 1];
    pthread_t threads[] = {start(add, way), start(add, way), start(add, way)};
    for (int index = 0; index < 3; index++) finish(threads[index]);
    printf("%ld\n", count);
}

// A resolver and a function of `.preinit_array` store to globals that begin as zeroes, before any constructor runs.
#include "staging.h"

static int lanes, table[100000];

static int wide(void) { return 8; }
static int (*choose(void))(void) { return lanes = 8, wide; }
int kernel(void) __attribute__((ifunc("choose")));

static void prepare(void) { table[50000] = 100; }
__attribute__((section(".preinit_array"), used)) static void (*const hook)(void) = prepare;

static void *show(void *unused) { return printf("%d %d %d\n", kernel(), lanes, table[50000]), unused; }

int main(void) {
    show(NULL);
    pthread_join(spawn(show), NULL);
}

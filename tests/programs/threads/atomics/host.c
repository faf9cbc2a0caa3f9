/* Every thread loads the library that the argument names, and counts with it. */
#include "../common.h"
#include <dlfcn.h>

static char *library;
static long tickets, sums[TEAM];

static void *count(void *argument) {
    long (*draw)(long *) = dlsym(dlopen(library, RTLD_NOW), "draw");
    for (int round = 0; round < 50; round++) sums[(long)argument] += draw(&tickets);
    return NULL;
}

int main(int argument_count, char **arguments) {
    long sum = 0;
    library = arguments[1];
    team(count);
    for (int i = 0; i < TEAM; i++) sum += sums[i];
    printf("%ld %ld\n", tickets, sum);
}

/* Stores to a mapping, and says so in a handler. */
#include "common.h"

static void tell(int number) { close(creat("stored.cue", 0600)); }

int main(int argc, char **argv) {
    char *table = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open("table", O_RDWR), 0);
    signal(SIGALRM, tell);
    if (!IS_CONTROL) alarm(1);
    table[0] = 'x';
    if (IS_CONTROL) tell(0);
    await("seen");
}

/* Runs its first argument, and after a gate its second. With none, it writes to descriptor 3 instead. Other ranks than the first do nothing. */
#include "../harness/gate.h"
#include <dlfcn.h>

int main(int count, char **words) {
    /* A program that links to that function can run only as ranks. */
    if (getenv("HAS_RANKS") && ((int (*)(void))dlsym(RTLD_DEFAULT, "lockclock_rank"))()) return 0;
    if (count > 1 ? system(words[1]) : dprintf(3, "first\n") < 0) return 3;
    gate("one");
    if (count > 1 ? system(words[2]) : dprintf(3, "second\n") < 0 || close(3)) return 3;
}

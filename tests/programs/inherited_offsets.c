/* Runs its first argument, and after a gate its second. With none, it writes to descriptor 3 instead. */
#include "../harness/gate.h"

int main(int count, char **words) {
    if (count > 1 ? system(words[1]) : dprintf(3, "first\n") < 0) return 3;
    gate("one");
    if (count > 1 ? system(words[2]) : dprintf(3, "second\n") < 0 || close(3)) return 3;
}

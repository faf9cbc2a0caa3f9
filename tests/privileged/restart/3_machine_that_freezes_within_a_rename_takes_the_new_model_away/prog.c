/* Rank 1 keeps the last model under another name, and writes the next. */
#include "gate.h"
static void meet(const char *name) {
    lockclock_barrier();
    if (lockclock_rank() == 0) gate(name);
    lockclock_barrier();
}
static int save(const char *model) { return write(creat("model", 0600), model, 11) != 11; }
int main(void) {
    if (lockclock_rank() == 1 && save("iteration 1")) return 3;
    meet("one");
    if (lockclock_rank() == 1 && (rename("model", "kept") || save("iteration 2"))) return 3;
    meet("two");
}

/* Rank 1 overwrites a model with each iteration's. */
#include "gate.h"
static void meet(const char *name) {
    lockclock_barrier();
    if (lockclock_rank() == 0) gate(name);
    lockclock_barrier();
}
int main(void) {
    int file = lockclock_rank() == 1 ? open("model", O_CREAT | O_WRONLY, 0600) : -1;
    struct stat before, after;
    if (file >= 0 && (fchmod(file, 0640) || fstat(file, &before))) return 3;
    meet("one");
    if (file >= 0 && (pwrite(file, "iteration 1", 11, 0) != 11 || pwrite(file, "iteration 2", 11, 0) != 11 || fsync(file))) return 3;
    meet("two");
    return file >= 0 && (stat("model", &after) || after.st_ino != before.st_ino || after.st_mode != before.st_mode);
}

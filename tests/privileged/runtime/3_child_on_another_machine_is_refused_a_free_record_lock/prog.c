/* A thread's child tries for a record lock by a descriptor of `main`'s. Nobody has that lock. */
#include "common.h"

static void *try(void *unused) { return (void *)(long)system("./prog child"); }
static void *fill_first_machine(void *unused) { await("end"); return 0; }

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "child")) return lockf(9, F_TLOCK, 0) ? errno : 0;
    NEED(dup2(creat("lock", 0600), 9) == 9);
    if (IS_CONTROL) NEED(!lockf(9, F_LOCK, 0) && !lockf(9, F_ULOCK, 0));
    pthread_t first = spawn(fill_first_machine, 0);
    long status = join(spawn(try, 0));
    cue("end"); join(first);
    ANSWER(!status, "the child's try for a free lock gave error %ld", status >> 8);
}

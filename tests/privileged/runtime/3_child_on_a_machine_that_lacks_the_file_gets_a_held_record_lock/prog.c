/* `main` has a record lock for writing. A thread's child tries for one for reading, by the descriptor that it has inherited. */
#include "common.h"

static void *try(void *unused) { return (void *)(long)system("./prog child"); }
static void *fill_first_machine(void *unused) { await("end"); return 0; }

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "child")) return fcntl(9, F_SETLK, &(struct flock){.l_type = F_RDLCK}) ? errno : 0;
    NEED(dup2(open("disk/lock", O_RDWR | O_CREAT, 0600), 9) == 9 && !lockf(9, F_LOCK, 0));
    pthread_t first = spawn(fill_first_machine, 0);
    long status = join(spawn(try, 0));
    cue("end"); join(first);
    ANSWER(status, "the child's try for a held lock gave %ld", status >> 8);
}

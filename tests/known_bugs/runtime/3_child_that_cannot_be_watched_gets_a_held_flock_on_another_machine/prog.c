#include "common.h"
#include <sys/file.h>

static void *try(void *unused) { return (void *)(long)system("flock -n 9 && flock -u 9"); }
static void *fill_first_machine(void *unused) { await("end"); return 0; }

int main(int argc, char **argv) {
    NEED(dup2(creat("lock", 0600), 9) == 9 && !flock(open("lock", O_RDONLY | O_CLOEXEC), LOCK_EX));
    pthread_t first = spawn(fill_first_machine, 0);
    long status = join(spawn(try, 0));
    cue("end"); join(first);
    ANSWER(status, "the child's try for a held lock gave %ld", status >> 8);
}

#include "common.h"
#include <sys/file.h>

static void *try(void *unused) { return (void *)(long)system("flock -n 9 && flock -u 9"); }
static void *lock_its_own(void *unused) {
    return (void *)(long)system("trap \"flock -n own true && exit 5\" USR1; (sleep 0; kill -USR1 $$); exit 1");
}
static void *fill_first_machine(void *unused) { await("end"); return 0; }

int main(int argc, char **argv) {
    NEED(dup2(creat("lock", 0600), 9) == 9 && !flock(open("lock", O_RDONLY | O_CLOEXEC), LOCK_EX));
    pthread_t first = spawn(fill_first_machine, 0);
    int is_harmless = argc > 2;
    long status = join(spawn(is_harmless ? lock_its_own : try, 0));
    cue("end"); join(first);
    ANSWER(is_harmless ? status == 5 << 8 : status != 0, "the child's try gave %ld", status >> 8);
}

#include "common.h"

static pthread_barrier_t all;
static struct { dev_t device; char machine; } seen[3];

static void *look(void *index) {
    struct stat by_name, by_descriptor;
    NEED(!stat("scratch", &by_name) && !fstat(open("scratch", O_RDONLY), &by_descriptor));
    seen[(long)index].device = by_name.st_dev == by_descriptor.st_dev ? by_name.st_dev : 0;
    NEED(read(open("/proc/sys/kernel/random/boot_id", O_RDONLY), &seen[(long)index].machine, 1) == 1);
    pthread_barrier_wait(&all);
    return 0;
}

int main(int argc, char **argv) {
    int wrong = 0;
    pthread_barrier_init(&all, 0, 3);
    spawn(look, (void *)1), spawn(look, (void *)2), look(0);
    NEED(IS_CONTROL || seen[0].machine != seen[2].machine);
    for (int i = 0, j = 2; i < 3; j = i++) wrong += !seen[i].device || (seen[i].device == seen[j].device) != (seen[i].machine == seen[j].machine);
    ANSWER(!wrong, "%d pairs of threads would mistake their files", wrong);
}

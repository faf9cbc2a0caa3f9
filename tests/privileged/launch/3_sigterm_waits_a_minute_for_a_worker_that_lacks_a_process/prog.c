/* Leaves its own process room for only one more thread, before that has started any. */
#include "common.h"
#include <sys/resource.h>

static void restrict_tasks(int argc, char **argv) {
    struct rlimit limit;
    getrlimit(RLIMIT_NPROC, &limit);
    for (limit.rlim_cur = 1; !IS_CONTROL; limit.rlim_cur++) {
        setrlimit(RLIMIT_NPROC, &limit);
        long child = syscall(SYS_fork);
        if (!child) syscall(SYS_exit_group, 0);
        if (child > 0 && syscall(SYS_wait4, child, 0, 0, 0)) break;
    }
}

__attribute__((section(".preinit_array"), used)) static void *first = restrict_tasks;

int main(void) { cue("running"), pause(); }

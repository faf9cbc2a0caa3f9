// A latch as C++ makes it, of a counter and a futex. The last rank comes when there is a file named "one".
#include <linux/futex.h>
#include <lockclock.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    int *arrived = lockclock_region("latch", sizeof *arrived), seen;
    struct timespec hour = {.tv_sec = 3600};
    if (lockclock_rank() == 0) {
        fputs("at one\n", stderr);
        while (access("one", F_OK) != 0) usleep(10000);
    }
    __atomic_add_fetch(arrived, 1, __ATOMIC_SEQ_CST);
    syscall(SYS_futex, arrived, FUTEX_WAKE_PRIVATE, lockclock_ranks());
    while ((seen = __atomic_load_n(arrived, __ATOMIC_ACQUIRE)) < lockclock_ranks())
        syscall(SYS_futex, arrived, FUTEX_WAIT_PRIVATE, seen, lockclock_rank() == 1 ? NULL : &hour);
    if (lockclock_rank() == 0) puts("right");
}

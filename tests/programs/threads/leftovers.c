/* A system call's unused registers may hold anything, such as an address that the job has reserved but not dealt out. */
#include "common.h"
#include <sys/prctl.h>
#include <sys/syscall.h>

static const long RESERVED = 0x200000000000;

static void *call_with_leftovers(void *unused) {
    CHECK(syscall(SYS_timer_delete, -1, RESERVED, RESERVED, RESERVED, RESERVED, RESERVED) == -1 && errno == EINVAL);
    CHECK(syscall(SYS_prctl, PR_GET_DUMPABLE, 0, 0, 0, 0, RESERVED) >= 0);
    CHECK(syscall(SYS_prctl, PR_GET_NAME, RESERVED) == -1 && errno == EFAULT);
    return unused;
}

int main(void) {
    call_with_leftovers(NULL);
    team(call_with_leftovers);
    return 0;
}

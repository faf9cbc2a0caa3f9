// Succeeds if this user may have the kernel tell of the processes that it makes.
#include <linux/perf_event.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(void) {
    struct perf_event_attr event = {PERF_TYPE_SOFTWARE, sizeof event, PERF_COUNT_SW_DUMMY, .exclude_kernel = 1, .task = 1};
    return syscall(SYS_perf_event_open, &event, 0, -1, -1, 0) < 0;
}

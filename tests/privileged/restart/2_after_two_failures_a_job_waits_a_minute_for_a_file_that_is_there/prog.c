// Waits for `first`, and looks once for `second`. Looks by way of /proc are not logged, so the gates are shown as they are.
#include "gate.h"

int main(void) {
    if (access("first", F_OK)) gate("/proc/self/cwd/one");
    while (access("first", F_OK)) usleep(10000);
    gate("/proc/self/cwd/two");
    printf("%d\n", !access("second", F_OK));
    fflush(stdout);
    gate("/proc/self/cwd/three");
}

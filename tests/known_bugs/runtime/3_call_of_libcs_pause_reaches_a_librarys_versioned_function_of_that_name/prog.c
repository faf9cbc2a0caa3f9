#include "common.h"

int await_signal(void);

static void wake(int signal) {}

int main(void) {
    signal(SIGALRM, wake);
    ualarm(100000, 100000);
    int result = await_signal();
    ualarm(0, 0);
    ANSWER(result == -1, "pause gave %d, and libc's gives -1", result);
}

/* Sorts traces into many open gathers, each locked as HDF5 locks its files. It times that beside the same without locks. */
#include "common.h"
#include <sys/file.h>

enum { GATHERS = 300, TRACES = 10 * GATHERS, MAX_SECONDS = 20 };

/* Gives the seconds for each trace. */
static double sort(const char *prefix, int locks) {
    static char trace[2240] = {1}, name[64];
    int files[GATHERS], count = 0;
    for (int i = 0; i < GATHERS; i++) {
        sprintf(name, "%s%d", prefix, i);
        NEED((files[i] = creat(name, 0600)) >= 0 && !(locks && flock(files[i], LOCK_EX | LOCK_NB)));
    }
    double start = now();
    while (count < TRACES && now() < start + MAX_SECONDS) NEED(write(files[count++ % GATHERS], trace, sizeof trace) == sizeof trace);
    return (now() - start) / count;
}

int main(int argc, char **argv) {
    double plain = sort("plain", 0), locked = sort("locked", !IS_CONTROL);
    ANSWER(locked < 10 * plain, "a write takes %.2f ms, and %.2f ms without locks", locked * 1e3, plain * 1e3);
}

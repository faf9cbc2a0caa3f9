#include "common.h"
#include <dlfcn.h>

int main(int argc, char **argv) {
    long *count = lockclock_region("count", sizeof *count);
    char address[32];
    sprintf(address, "%ld", (long)count);
    setenv("COUNT", address, 1);
    if (IS_CONTROL) setenv("CONTROL", "1", 1);
    lockclock_barrier();
    NEED(dlopen("./libplugin.so", RTLD_NOW));
    lockclock_barrier();
    if (!lockclock_rank()) ANSWER(*count == 2, "two ranks have counted to %ld", *count);
}

/* Each rank loads a library of one name, after the last has put another build in its place. */
#include "check.h"
#include <dlfcn.h>

static void loads(void) {
    if (rank == 0) CHECK(dlopen("./plugin.so", RTLD_NOW));
    BARRIER();
    if (rank == 1 && size) OK(rename("other.so", "plugin.so"));
    if (rank == 1) CHECK(dlopen("./plugin.so", RTLD_NOW));
    region("any", PAGE);
}

MAIN(CASE(loads))

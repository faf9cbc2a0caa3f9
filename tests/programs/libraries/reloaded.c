/* Loads a library again, first as it was, and then after its file has been replaced. */
#include "../threads/common.h"
#include <dlfcn.h>

int main(void) {
    CHECK(dlclose(dlopen("./base", RTLD_NOW)) == 0 && dlclose(dlopen("./base", RTLD_NOW)) == 0);
    fputs("loaded twice\n", stderr);
    CHECK(system("rm base && cp /bin/sh base") == 0);
    dlopen("./base", RTLD_NOW);
}

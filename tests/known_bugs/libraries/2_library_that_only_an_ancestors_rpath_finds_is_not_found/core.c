/* Takes the kernel that is installed, or else one of its own. */
#include <dlfcn.h>

int core(void) {
    void *plugin = dlopen("libkernel.so", RTLD_NOW);
    return plugin ? ((int (*)(void))dlsym(plugin, "kernel"))() : 2;
}

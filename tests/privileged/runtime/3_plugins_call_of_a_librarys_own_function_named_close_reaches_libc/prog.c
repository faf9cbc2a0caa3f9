#include "common.h"
#include <dlfcn.h>

int main(void) {
    void *plugin = dlopen("./libplugin.so", RTLD_NOW);
    NEED(plugin);
    int closed = ((int (*)(void))dlsym(plugin, "finish_gather"))();
    ANSWER(closed == 1, "1 gather was closed, and %d were counted", closed);
}

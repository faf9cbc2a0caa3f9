/* A C program loads a C++ library, whose local statics need the C++ runtime's guards. */
#include "common.h"
#include <dlfcn.h>

static const char *path;

static void *use_plugin(void *unused) {
    void *plugin = dlopen(path, RTLD_NOW | RTLD_LOCAL);
    CHECK(plugin != NULL);
    const char *(*greet)(void) = (const char *(*)(void))dlsym(plugin, "greet");
    puts(greet());
    puts(greet());
    return unused;
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    path = arguments[1];
    use_plugin(NULL);
    finish(start(use_plugin, NULL));
    return 0;
}

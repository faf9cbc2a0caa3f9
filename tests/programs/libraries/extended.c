/* Loads the plugin that its first argument names, with RTLD_DEEPBIND if there is a second, and has threads call it. */
#include "../threads/common.h"
#include <dlfcn.h>

int main(int count, char **arguments) {
    void *plugin = dlopen(arguments[1], RTLD_NOW | (count > 2 ? RTLD_DEEPBIND : 0));
    CHECK(plugin);
    long (*begin_or_end)(void) = dlsym(plugin, "begin_or_end");
    begin_or_end();
    team(dlsym(plugin, "work"));
    printf("%ld\n", begin_or_end());
}

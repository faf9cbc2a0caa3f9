#include "common.h"
#include <dlfcn.h>
static void *rest(void *unused) { return unused; }
int main(int argc, char **argv) {
    join(spawn(rest, 0));
    long sum = 0;
    for (int shots = IS_CONTROL ? 1 : 3; shots--;) {
        void *plugin = dlopen("./plugin.so", RTLD_NOW);
        NEED(plugin);
        sum = ((long (*)(long))dlsym(plugin, "shot"))(100);
        NEED(!dlclose(plugin));
    }
    ANSWER(sum == 5050, "the last shot gave %ld, and should give 5050", sum);
}

/* `main` loads three plugins, and threads use them in other orders. */
#include "../threads/common.h"
#include <dlfcn.h>

static int (*calls[2])(void);

static void *call(void *unused) {
    for (int i = 0; i < 2; i++) printf("%d\n", calls[i]());
    return unused;
}

static void in_a_thread(void *first, const char *name, void *second) {
    calls[0] = dlsym(first, name), calls[1] = dlsym(second, "take");
    finish(start(call, NULL));
}

int main(void) {
    void *first = dlopen("./1.so", RTLD_LAZY), *second = dlopen("./2.so", RTLD_NOW);
    in_a_thread(second, "take", second);
    void *third = dlopen("./3.so", RTLD_NOW | RTLD_GLOBAL);
    in_a_thread(third, "take", second);
    in_a_thread(first, "borrow", third);
}

/* Loads two libraries, each of which has its own copy of Fortran's. Those keep their seeds and their units apart. */
#include "../threads/common.h"
#include <dlfcn.h>

static void *wheels[2];

static void *call_both(void *name) {
    for (int at = 0; at < 2; at++) ((void (*)(int))dlsym(wheels[at], name))(at + 1);
    return NULL;
}

int main(void) {
    CHECK((wheels[0] = dlopen("./wheel1.so", RTLD_NOW)) && (wheels[1] = dlopen("./wheel2.so", RTLD_NOW)));
    call_both("begin");
    call_both("draw");
    finish(start(call_both, "note"));
    call_both("report");
}

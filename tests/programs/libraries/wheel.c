/* Loads a wheel's copy of Fortran's library, as NumPy does, and then a library that needs the system's. */
#include "../threads/common.h"
#include <dlfcn.h>

int main(void) {
    CHECK(dlopen("./libgfortran-040039e1.so.5", RTLD_NOW));
    ((void (*)(void))dlsym(dlopen("./noise", RTLD_NOW), "draw"))();
}

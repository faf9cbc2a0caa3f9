#include <dlfcn.h>
#include <stdio.h>

int main(void) {
    void *solver = dlopen("libsolver.so", RTLD_NOW);
    if (!solver) return 2;
    printf("answer %d\n", ((int (*)(void))dlsym(solver, "answer"))());
}

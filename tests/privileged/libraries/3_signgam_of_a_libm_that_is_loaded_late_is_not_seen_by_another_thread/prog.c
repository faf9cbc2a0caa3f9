/* A thread calls `lgamma`, and `main` reads its sign after the join. In the control that comes from `lgamma_r`. */
#include "common.h"
#include <dlfcn.h>

static volatile double argument = -0.5, logarithm;
static int sign;
static double (*plain)(double), (*reentrant)(double, int *);

static void *work(void *unused) {
    logarithm = control ? reentrant(argument, &sign) : plain(argument);
    return NULL;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    void *libm = dlopen("libm.so.6", RTLD_NOW);
    plain = dlsym(libm, "lgamma"), reentrant = dlsym(libm, "lgamma_r");
    join(spawn(work, 0));
    int found = control ? sign : *(int *)dlsym(libm, "signgam");
    ANSWER(found == -1, "the sign is %d", found);
}

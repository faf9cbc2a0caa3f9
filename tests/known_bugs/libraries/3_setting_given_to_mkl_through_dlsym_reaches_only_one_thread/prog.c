#include "common.h"
#include <dlfcn.h>

enum { ILP64 = 1 };
static void (*gather)(long count, const double *from, double *to, const long *indices);

static void *sum_two(void *unused) {
    double picked[2];
    gather(2, (double[]){1, 20, 300}, picked, (long[]){1, 2});
    return (void *)(long)(picked[0] + picked[1]);
}

int main(int argc, char **argv) {
    void *mkl = dlopen(argv[1], RTLD_NOW);
    NEED(mkl);
    int (*set_layer)(int) = dlsym(mkl, "MKL_Set_Interface_Layer");
    gather = dlsym(mkl, "cblas_dgthr");
    NEED(set_layer(ILP64) == ILP64);
    long own = (long)sum_two(0), others = join(spawn(sum_two, 0));
    ANSWER(own == 320 && others == 320, "the sum should be 320. It is %ld in main, and %ld in a thread", own, others);
}

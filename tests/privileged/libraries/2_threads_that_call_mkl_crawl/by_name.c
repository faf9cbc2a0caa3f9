/* `main` finds MKL's functions by name, as Python's ctypes does, and asks for 64-bit integers. Another thread must have those too, and
   then runs a plan of `main`'s. */
#include <dlfcn.h>
#include <omp.h>
#include <stdio.h>

enum { ILP64 = 1, DOUBLE = 36, COMPLEX = 32, POINTS = 1 << 18 };
static double trace[2 * POINTS] = {1};

int main(void) {
    void *mkl = dlopen("mkl/libmkl_rt.so", RTLD_NOW);
    int (*set_layer)(int) = dlsym(mkl, "MKL_Set_Interface_Layer");
    void (*gather)(long count, const double *from, double *to, const long *indices) = dlsym(mkl, "cblas_dgthr");
    double picked[2][2];
    set_layer(ILP64);
#pragma omp parallel num_threads(2)
    gather(2, (double[]){1, 20, 300}, picked[omp_get_thread_num()], (long[]){1, 2});
    printf("%g %g\n", picked[0][0] + picked[0][1], picked[1][0] + picked[1][1]);

    long (*create)(void **, int, int, long, ...) = dlsym(mkl, "DftiCreateDescriptor");
    long (*commit)(void *) = dlsym(mkl, "DftiCommitDescriptor"), (*forward)(void *, void *, ...) = dlsym(mkl, "DftiComputeForward");
    void *plan;
    create(&plan, DOUBLE, COMPLEX, 1, (long)POINTS), commit(plan);
#pragma omp parallel num_threads(3)
    if (omp_get_thread_num() == 2) forward(plan, trace);
    printf("%g\n", trace[2 * POINTS - 2]);
}

/* Threads call MKL on their own data, through a plan that they share, and on what `main` has made or will free. */
#include <mkl.h>
#include <stdio.h>

enum { THREADS = 3, SIDE = 64, SOLVES = 500, POINTS = 1 << 18, LARGE = 400 };
static double results[THREADS][3], large[LARGE * LARGE], product[LARGE * LARGE];

static double solve(int thread) {
    double matrix[SIDE * SIDE], vector[SIDE], sum = 0;
    MKL_INT pivots[SIDE];
    for (int turn = 0; turn < SOLVES; turn++) {
        for (int at = 0; at < SIDE * SIDE; at++) matrix[at] = at % (SIDE + 1) ? 1 : 70 + thread, vector[at % SIDE] = 1;
        LAPACKE_dgesv(LAPACK_COL_MAJOR, SIDE, 1, matrix, SIDE, pivots, vector, SIDE);
        sum += vector[0] + pivots[SIDE - 1];
    }
    return sum;
}

int main(void) {
#ifdef MKL_ILP64
    mkl_set_interface_layer(MKL_INTERFACE_ILP64), mkl_cbwr_set(MKL_CBWR_COMPATIBLE);
#endif
    mkl_set_num_threads(2);
    for (int at = 0; at < LARGE * LARGE; at++) large[at] = at % 7;
    cblas_dgemm(CblasColMajor, CblasNoTrans, CblasNoTrans, LARGE, LARGE, LARGE, 1, large, LARGE, large, LARGE, 0, product, LARGE);
    printf("%.0f\n", cblas_dasum(LARGE * LARGE, product, 1));
    DFTI_DESCRIPTOR_HANDLE plan;
    DftiCreateDescriptor(&plan, DFTI_DOUBLE, DFTI_COMPLEX, 1, (MKL_LONG)POINTS), DftiCommitDescriptor(plan);
    VSLStreamStatePtr streams[THREADS];
    double *traces[THREADS];
    for (int thread = 0; thread < THREADS; thread++) vslNewStream(&streams[thread], VSL_BRNG_MT2203 + thread, 1);
#pragma omp parallel for num_threads(THREADS)
    for (int thread = 0; thread < THREADS; thread++) {
        double *trace = traces[thread] = mkl_malloc(2 * POINTS * sizeof(double), 64);
        vdRngUniform(VSL_RNG_METHOD_UNIFORM_STD, streams[thread], 2 * POINTS, trace, 0, 1), vslDeleteStream(&streams[thread]);
        results[thread][0] = DftiComputeForward(plan, trace);
        results[thread][1] = solve(thread);
        results[thread][2] = mkl_cbwr_get(MKL_CBWR_ALL);
    }
    for (int thread = 0; thread < THREADS; thread++) {
        printf("%g %.4f %g %.6g\n", results[thread][0], results[thread][1], results[thread][2], cblas_dasum(2 * POINTS, traces[thread], 1));
        mkl_free(traces[thread]);
    }
    DftiFreeDescriptor(&plan);
}

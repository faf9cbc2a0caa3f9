/* Uses libraries that the system has installed: a setting in GSL, the threads of FFTW, and OpenBLAS within threads. */
#include "../threads/common.h"
#include <cblas.h>
#include <complex.h>
#include <fftw3.h>
#include <gsl/gsl_rng.h>

enum { SIDE = 32, CELLS = SIDE * SIDE * SIDE };

static double products[TEAM];

/* Squares a matrix that is drawn from the generator which `main` has chosen. */
static void *square(void *number) {
    double matrix[SIDE * SIDE], product[SIDE * SIDE];
    gsl_rng *generator = gsl_rng_alloc(gsl_rng_default);
    for (int i = 0; i < SIDE * SIDE; i++) matrix[i] = gsl_rng_uniform_int(generator, 10) + (long)number;
    gsl_rng_free(generator);
    cblas_dgemm(CblasRowMajor, CblasNoTrans, CblasNoTrans, SIDE, SIDE, SIDE, 1, matrix, SIDE, matrix, SIDE, 0, product, SIDE);
    products[(long)number] = cblas_dasum(SIDE * SIDE, product, 1);
    return NULL;
}

static double transform(void) {
    CHECK(fftw_init_threads());
    fftw_plan_with_nthreads(4);
    fftw_complex *cells = fftw_alloc_complex(CELLS);
    fftw_plan plan = fftw_plan_dft_3d(SIDE, SIDE, SIDE, cells, cells, FFTW_FORWARD, FFTW_ESTIMATE);
    for (int i = 0; i < CELLS; i++) cells[i] = i % 7;
    fftw_execute(plan);
    double sum = cblas_dasum(2 * CELLS, (double *)cells, 1);
    fftw_cleanup_threads();
    return sum;
}

int main(int argc, char **argv) {
    if (argc > 1) openblas_set_num_threads(atoi(argv[1]));
    gsl_rng_default = gsl_rng_taus;
    gsl_rng_default_seed = 42;
    team(square);
    for (int i = 0; i < TEAM; i++) printf("%.0f\n", products[i]);
    printf("%.0f\n", transform());
}

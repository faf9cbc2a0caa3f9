/* One long transform on six of FFTW's own threads. They hand each other work on their stacks. */
#include <fftw3.h>
#include <math.h>
#include <stdio.h>

int main(void) {
    int n = 1 << 20, wrong = 0;
    fftwf_init_threads();
    fftwf_plan_with_nthreads(6);
    fftwf_complex *trace = fftwf_alloc_complex(n);
    fftwf_plan plan = fftwf_plan_dft_1d(n, trace, trace, FFTW_FORWARD, FFTW_ESTIMATE);
    for (int round = 1; round <= 5; round++) {
        for (int i = 0; i < n; i++) trace[i][0] = round, trace[i][1] = 0;
        fftwf_execute(plan);
        wrong += fabsf(trace[0][0] / n - round) > 1e-3 || fabsf(trace[777][0]) > 1;
    }
    puts(wrong ? "WRONG spectrum" : "RIGHT spectrum");
}

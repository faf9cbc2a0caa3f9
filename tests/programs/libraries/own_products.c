/* Each shot squares a matrix of its own, all of whose elements are equal. The threads share nothing. */
#include <stdio.h>
#include <stdlib.h>

enum { N = 400, SHOTS = 120 };
void dgemm_(const char *, const char *, const int *, const int *, const int *, const double *, const double *, const int *,
            const double *, const int *, const double *, double *, const int *);

int main(void) {
    int wrong = 0;
#pragma omp parallel for reduction(+ : wrong) schedule(static, 1)
    for (int shot = 1; shot <= SHOTS; shot++) {
        const int n = N;
        const double one = 1, zero = 0;
        double *matrix = malloc(2 * N * N * sizeof *matrix), *square = matrix + N * N;
        for (int i = 0; i < N * N; i++) matrix[i] = shot;
        dgemm_("N", "N", &n, &n, &n, &one, matrix, &n, matrix, &n, &zero, square, &n);
        int differs = 0;
        for (int i = 0; i < N * N; i++) differs |= square[i] != (double)N * shot * shot;
        wrong += differs;
        free(matrix);
    }
    printf("%s %d of %d products are wrong\n", wrong ? "WRONG" : "RIGHT", wrong, SHOTS);
}

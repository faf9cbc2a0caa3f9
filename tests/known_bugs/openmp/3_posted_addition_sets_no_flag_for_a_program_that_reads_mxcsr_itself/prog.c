// A sum overflows, and the team asks whether it has.
#include <stdio.h>
#include <string.h>
#include <xmmintrin.h>

static float sum = 3e38f, seen;

int main(int argc, char **argv) {
    int raised = 0, is_control = !strcmp(argv[1], "control");
#pragma omp parallel num_threads(3) reduction(| : raised)
    {
        float part = 1e38f * argc, after = 0;
        _MM_SET_EXCEPTION_STATE(0);
        if (is_control) {
#pragma omp atomic capture
            after = sum += part;
        } else {
#pragma omp atomic
            sum += part;
        }
#pragma omp barrier
        raised |= (_MM_GET_EXCEPTION_STATE() & _MM_EXCEPT_OVERFLOW) != 0;
#pragma omp master
        seen = after;
    }
    printf("%s the sum is %g (%g), and overflow was raised: %d\n", raised ? "RIGHT" : "WRONG", sum, seen, raised);
}

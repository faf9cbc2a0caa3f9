/* An atomic addition overflows. The thread that made it must find that exception raised. */
#include <fenv.h>
#include <stdio.h>

static float sum = 3e38f;

int main(int count, char **arguments) {
    int raised = 0;
#pragma omp parallel reduction(| : raised)
    {
        feclearexcept(FE_ALL_EXCEPT);
#pragma omp atomic
        sum += 3e38f * count;
#pragma omp barrier
        raised |= fetestexcept(FE_OVERFLOW) != 0;
    }
    printf("%g, raised %d\n", sum, raised);
}

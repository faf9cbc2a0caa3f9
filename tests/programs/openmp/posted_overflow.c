/* An atomic addition overflows. The thread that made it must find that exception raised. */
#include <fenv.h>
#include <stdio.h>
#include <xmmintrin.h>

static int has_overflowed(void) {
#if defined INTRINSIC
    return (_MM_GET_EXCEPTION_STATE() & _MM_EXCEPT_OVERFLOW) != 0;
#elif defined ASSEMBLY
    unsigned word;
    __asm__ volatile("stmxcsr %0" : "=m"(word));
    return (word & _MM_EXCEPT_OVERFLOW) != 0;
#else
    return fetestexcept(FE_OVERFLOW) != 0;
#endif
}

static float sum = 3e38f;

int main(int count, char **arguments) {
    int raised = 0;
#pragma omp parallel reduction(| : raised)
    {
        _MM_SET_EXCEPTION_STATE(0);
#pragma omp atomic
        sum += 3e38f * count;
#pragma omp barrier
        raised |= has_overflowed();
    }
    printf("%g, raised %d\n", sum, raised);
}

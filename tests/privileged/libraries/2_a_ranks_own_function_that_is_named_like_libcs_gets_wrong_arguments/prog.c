/* Each rank calls two functions of its own library. In the control they have other names. */
#include <lockclock.h>
#include <stdio.h>

double truncate(double, double);
long splice(long, long, long, long, long, long, long, long);

int main(void) {
    double *value = (double *)lockclock_region("values", 4096) + lockclock_rank();
    lockclock_barrier();
    *value = 7.3;
    *value = truncate(*value, 0.5);
    long sum = splice(1, 2, 3, 4, 5, 6, 7, 8);
    printf("%s %g for 7, and %ld for 36\n", *value == 7 && sum == 36 ? "RIGHT" : "WRONG", *value, sum);
    lockclock_barrier();
}

#include "gate.h"

int main(void) {
    int sum = 0;
#pragma omp parallel num_threads(3) reduction(+ : sum)
    sum++;
    fclose(fopen("computed.cue", "w"));
    gate("end.cue");
    printf("%s the sum is %d\n", sum == 3 ? "RIGHT" : "WRONG", sum);
}

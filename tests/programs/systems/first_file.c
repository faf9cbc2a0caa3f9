// Opens a file before its first parallel region, and uses it between regions: it writes 20 lines, and then reads them.
#include <stdio.h>

static long sum_in_parallel(int to) {
    long sum = 0;
#pragma omp parallel for reduction(+ : sum) num_threads(3)
    for (int i = 0; i <= to; i++) sum += i;
    return sum;
}

int main(int count, char **words) {
    int writes = words[1][0] == 'w';
    FILE *file = fopen("lines", words[1]);
    setvbuf(file, NULL, _IONBF, 0);
    for (int line = 0; writes ? line < 20 : fscanf(file, "%d", &line) == 1; line++) {
        printf("%ld\n", sum_in_parallel(line));
        if (writes) fprintf(file, "%d\n", line);
    }
    return fclose(file);
}

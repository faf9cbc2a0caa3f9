#include "common.h"
#include <sys/file.h>

static long traces;

/* Each shot is numbered and appended under the file's lock, which keeps threads apart as it does programs. */
int main(int argc, char **argv) {
    control = IS_CONTROL;
#pragma omp parallel for num_threads(4)
    for (int shot = 0; shot < 1000; shot++) {
        FILE *stack = fopen("stack", "a");
        NEED(stack && !flock(fileno(stack), LOCK_EX));
        fprintf(stack, "%ld\n", ++traces);
        fflush(stack);
        if (control) flock(fileno(stack), LOCK_UN);
        fclose(stack);
    }
    ANSWER(traces == 1000, "%ld of 1000 shots are counted", traces);
}

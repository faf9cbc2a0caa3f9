/* Each rank updates its own rows of a field, and adds a line to its own log at each step. The control does not flush that. */
#include "common.h"

enum { ROWS = 3000, COLUMNS = 500, STEPS = 2000 };

int main(int argc, char **argv) {
    double (*field)[COLUMNS] = lockclock_region("field", ROWS * sizeof *field);
    int rank = lockclock_rank(), has_slab = !strcmp(argv[2], "slabs");
    char name[32];
    sprintf(name, "log-%d", rank);
    FILE *log = fopen(name, "w");
    for (int step = 0; step < STEPS; step++) {
        for (int row = 0; row < ROWS; row++)
            if (rank == (has_slab ? row * 3 / ROWS : row % 3))
                for (int column = 0; column < COLUMNS; column++) field[row][column]++;
        fprintf(log, "step %d\n", step);
        if (!IS_CONTROL) fflush(log);
    }
    lockclock_barrier();
    ANSWER(field[0][0] == STEPS && field[ROWS - 1][0] == STEPS, "%g steps", field[0][0]);
}

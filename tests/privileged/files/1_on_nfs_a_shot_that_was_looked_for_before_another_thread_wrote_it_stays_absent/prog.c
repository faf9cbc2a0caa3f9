/* main looks which shots an earlier run has left. The threads compute the others, and main stacks all that it finds. */
#include "common.h"

#define SHOTS 6

static char *name_of(int shot, char *name) { sprintf(name, "shot%d", shot); return name; }

int main(void) {
    char name[20];
    int is_done[SHOTS], stacked = 0;
    for (int shot = 0; shot < SHOTS; shot++) is_done[shot] = !access(name_of(shot, name), F_OK);
#pragma omp parallel for num_threads(3) private(name)
    for (int shot = 0; shot < SHOTS; shot++)
        if (!is_done[shot]) {
            FILE *file = fopen(name_of(shot, name), "w");
            NEED(file && fputs("image", file) >= 0 && !fclose(file));
        }
    for (int shot = 0; shot < SHOTS; shot++) stacked += fopen(name_of(shot, name), "r") != NULL;
    ANSWER(stacked == SHOTS, "%d of %d shots were stacked", stacked, SHOTS);
}

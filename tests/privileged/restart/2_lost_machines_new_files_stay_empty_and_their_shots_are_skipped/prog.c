#include "common.h"

enum { SHOTS = 500, BYTES = 400 << 20 };
char *wavefield;

static const char *name_of(int shot) {
    static char name[32];
    sprintf(name, "shot%d.bin", shot);
    return name;
}

/* Publishes its model, and computes each shot that has no file yet. */
int main(void) {
    FILE *files[SHOTS];
    wavefield = memset(malloc(BYTES), 1, BYTES);
    NEED(!fclose(fopen("model.part", "w")) && !rename("model.part", "model"));
    for (int shot = 0; shot < SHOTS; shot++) files[shot] = access(name_of(shot), F_OK) ? fopen(name_of(shot), "w") : 0;
    fprintf(stderr, "at shot\n");
    await("shot");
    int empty = 0;
    for (int shot = 0; shot < SHOTS; shot++) {
        struct stat status;
        if (files[shot]) NEED(fputs("traces\n", files[shot]) >= 0 && !fclose(files[shot]));
        empty += stat(name_of(shot), &status) || !status.st_size;
    }
    ANSWER(!empty, "%d of %d shots are empty", empty, SHOTS);
}

/* Usage: snapshots MEGABYTES. Writes so much to a scratch file, and keeps it open at a gate. */
#include "gate.h"

static char snapshot[1 << 20];

int main(int argc, char **argv) {
    FILE *file = tmpfile();
    fputs("begun\n", stderr);
    memset(snapshot, 1, sizeof snapshot);
    for (int i = 0; i < atoi(argv[1]); i++)
        if (!file || fwrite(snapshot, sizeof snapshot, 1, file) != 1) return 3;
    gate("end");
    return fclose(file) ? 3 : 0;
}

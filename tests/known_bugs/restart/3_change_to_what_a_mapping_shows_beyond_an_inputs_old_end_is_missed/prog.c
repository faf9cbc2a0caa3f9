/* Follows a file that grows, by a mapping that is longer than it. The control uses `pread`. */
#include "gate.h"

enum { ROOM = 4 << 20, PLACE = 2010000 };

int main(int argc, char **argv) {
    int traces = open("traces", O_RDONLY);
    char sample, *all = mmap(NULL, ROOM, PROT_READ, MAP_SHARED, traces, 0);
    gate("one");
    if (strcmp(argv[1], "control")) sample = all[PLACE];
    else if (pread(traces, &sample, 1, PLACE) != 1) return 3;
    gate("two");
    if (open("traces", O_RDONLY) < 0) return 3;
    gate("three");
    printf("%d\n", sample);
}

#include "common.h"

enum { PLACE = 500000 };

int main(int argc, char **argv) {
    char shots = 0;
    if (argc > 1) {
        int stack = open("stack", O_RDWR);
        pread(stack, &shots, 1, PLACE);
        shots++;
        return pwrite(stack, &shots, 1, PLACE) != 1;
    }
    NEED(!rename("stack.part", "stack") && !system("./prog add"));
    fprintf(stderr, "at end\n");
    await("end");
    pread(open("stack", O_RDONLY), &shots, 1, PLACE);
    ANSWER(shots == 1, "the shot was added %d times", shots);
}

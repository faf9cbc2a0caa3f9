/* Takes its depth from a variable whose name it computes. */
#include "common.h"

int main(int argc, char **argv) {
    char name[16];
    snprintf(name, sizeof name, "SHOT_%d", argc + 5);
    int depth = atoi(getenv(name));
    fputs("at end\n", stderr);
    await("end");
    ANSWER(depth == (IS_CONTROL ? 40 : 50), "a depth of %d", depth);
}

#include "common.h"

int main(int argc, char **argv) {
    char result[16] = "";
    NEED(!system(IS_CONTROL ? "exec ./child control" : "exec ./child"));
    NEED(read(open("result", O_RDONLY), result, sizeof result - 1) > 0);
    fputs("at end\n", stderr);
    await("end");
    ANSWER(!strcmp(result, "whole"), "the child's result is %s", result);
}

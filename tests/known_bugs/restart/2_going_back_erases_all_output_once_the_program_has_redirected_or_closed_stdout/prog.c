/* Prints a result, and then sends its output to a log of its own. */
#include "common.h"

int main(int argc, char **argv) {
    puts("result");
    if (!IS_CONTROL) NEED(freopen("log", "w", stdout));
    fputs("ready\n", stderr);
    await("finish");
}

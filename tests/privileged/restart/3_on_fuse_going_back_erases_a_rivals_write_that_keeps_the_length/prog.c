#include "common.h"

int main(int argc, char **argv) {
    int table = open(argv[1], O_WRONLY);
    NEED(write(table, "begun", 5) == 5 && !close(table));
    fputs("at end\n", stderr);
    await("end");
    ANSWER(1, "the job has ended");
}

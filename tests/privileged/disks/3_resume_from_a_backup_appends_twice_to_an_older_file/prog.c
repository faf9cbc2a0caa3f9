/* Appends two shots to a table. */
#include "common.h"

int main(int argc, char **argv) {
    int table = open("table", O_WRONLY | O_APPEND);
    NEED(write(table, "1", 1) == 1);
    fputs("at end\n", stderr);
    await("end");
    NEED(write(table, "2", 1) == 1);
    long length = lseek(table, 0, SEEK_END);
    ANSWER(length == 3, "a table of %ld shots", length);
}

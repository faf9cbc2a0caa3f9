/* Appends a line to survey.log, and waits at a gate. */
#include "gate.h"

int main(void) {
    FILE *log = fopen("survey.log", "a");
    if (!log || fputs("shot 1\n", log) < 0 || fclose(log)) return 3;
    gate("end");
    return 0;
}

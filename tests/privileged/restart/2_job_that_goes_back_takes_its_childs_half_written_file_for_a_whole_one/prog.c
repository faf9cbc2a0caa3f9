#include "common.h"

/* A tool makes each table that is not there yet, and the program sums them all. The tool may be run twice. */
int main(int argc, char **argv) {
    long sum = 0, value;
    for (int shot = 1; shot <= 3; shot++) {
        char name[16], command[200];
        sprintf(name, "table%d", shot);
        const char *slow = shot == 2 ? "echo at half >&2; until [ -e half.cue ]; do sleep 0.05; done;" : "";
        sprintf(command, "(seq 1 50; %s seq 51 100) >%s", slow, name);
        if (IS_CONTROL || access(name, F_OK)) NEED(!system(command));
        FILE *table = fopen(name, "r");
        NEED(table);
        while (fscanf(table, "%ld", &value) == 1) sum += value;
        fclose(table);
    }
    ANSWER(sum == 3 * 5050, "the sum is %ld, of %d", sum, 3 * 5050);
}

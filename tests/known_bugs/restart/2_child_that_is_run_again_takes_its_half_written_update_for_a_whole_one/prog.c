#include "common.h"

/* As make does, a tool renews a table that is older than its source. The program sums it. The control renews it always. */
int main(int argc, char **argv) {
    long sum = 0, value;
    char command[200];
    const char *slow = "echo at half >&2; until [ -e half.cue ]; do sleep 0.05; done";
    sprintf(command, "%s || (seq 1 50; %s; seq 51 100) >table", IS_CONTROL ? "false" : "[ table -nt source ]", slow);
    NEED(!system(command));
    FILE *table = fopen("table", "r");
    NEED(table);
    while (fscanf(table, "%ld", &value) == 1) sum += value;
    ANSWER(sum == 5050, "the sum is %ld, of 5050", sum);
}

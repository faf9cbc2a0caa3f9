/* Reads the model that its argument names, runs a long child that has nothing to do with it, and prints the model. */
#include "gate.h"

int main(int count, char **arguments) {
    int speed;
    FILE *model = fopen(arguments[1], "r");
    if (!model || fscanf(model, "%d", &speed) != 1 || fclose(model)) return 2;
    gate("one");
    if (system("echo at two >&2; until [ -e two ]; do sleep 0.05; done")) return 2;
    printf("%d\n", speed);
}

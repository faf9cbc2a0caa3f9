/* Usage: invert MODEL COMMAND. Reads the starting model, and has a tool update it. */
#include "gate.h"

int main(int argc, char **argv) {
    int speed;
    FILE *model = fopen(argv[1], "r");
    if (!model || fscanf(model, "%d", &speed) != 1 || fclose(model) || system(argv[2])) return 3;
    gate("end");
    printf("began at %d\n", speed);
}

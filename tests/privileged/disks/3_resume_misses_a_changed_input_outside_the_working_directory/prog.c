/* Reads its model for each of two shots. */
#include "common.h"

static char model(void) {
    FILE *file = fopen(control ? "model" : "../model", "r");
    char first = fgetc(file);
    fclose(file);
    return first;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    char first = model();
    fputs("at end\n", stderr);
    await("end");
    char second = model();
    ANSWER(first == second, "the shots have the models %c and %c", first, second);
}

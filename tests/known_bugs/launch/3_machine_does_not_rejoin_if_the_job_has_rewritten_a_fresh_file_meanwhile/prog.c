/* Writes a new model after its first stage. */
#include "gate.h"

int main(void) {
    gate("one");
    FILE *model = fopen("model.txt", "w");
    fputs("3000\n", model), fclose(model);
    gate("two");
    puts("done");
}

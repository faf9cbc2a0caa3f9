/* Reads the model that its argument names, and later points a link at the next iteration's. */
#include "gate.h"

int main(int count, char **arguments) {
    int speed;
    FILE *model = fopen(arguments[1], "r");
    if (!model || fscanf(model, "%d", &speed) != 1 || fclose(model)) return 2;
    if (mkdir("new", 0755) || !(model = fopen("new/model", "w")) || fprintf(model, "%d\n", speed + 100) < 0 || fclose(model)) return 2;
    gate("one");
    if (symlink(arguments[2], "next") || rename("next", "current")) return 2;
    gate("two");
    printf("%d\n", speed);
}

#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
    int velocity;
    if (CHANGES_FOLDER && chdir("current")) return 2;
    FILE *model = fopen(CHANGES_FOLDER ? "model" : "current/model", "r");
    if (!model || fscanf(model, "%d", &velocity) != 1) return 2;
    printf("answer %d\n", velocity);
}

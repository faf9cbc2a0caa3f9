#include "gate.h"

static void shoot(const char *name) {
    FILE *file = fopen("shots", "a");
    if (!file || fprintf(file, "%s\n", name) < 0 || fclose(file)) exit(3);
    sleep(1);
    gate(name);
}

int main(void) {
    shoot("one");
    shoot("two");
}

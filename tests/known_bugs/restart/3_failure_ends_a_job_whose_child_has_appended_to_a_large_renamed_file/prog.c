#include "gate.h"

int main(int argc, char **argv) {
    if (rename("stack.part", "stack") || system(argv[1])) return 3;
    gate("one");
}

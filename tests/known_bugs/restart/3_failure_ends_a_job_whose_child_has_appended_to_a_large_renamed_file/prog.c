#include "gate.h"

int main(void) {
    if (rename("stack.part", "stack") || system("echo trailer >> stack")) return 3;
    gate("one");
}

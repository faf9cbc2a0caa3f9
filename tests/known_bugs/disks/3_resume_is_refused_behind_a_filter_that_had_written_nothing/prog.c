#include "gate.h"

int main(void) {
    puts("the first shot is done");
    fflush(stdout);
    gate("one");
    puts("the misfit is 42");
}

#include "gate.h"

int main(void) {
    puts("shot 1");
    fflush(stdout);
    gate("one");
    puts("shot 2");
}

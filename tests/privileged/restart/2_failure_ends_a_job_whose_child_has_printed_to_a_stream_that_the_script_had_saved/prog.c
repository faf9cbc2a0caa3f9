#include "gate.h"

int main(void) {
    if (system("echo a warning >&2")) return 2;
    gate("one");
    gate("two");
    puts("done");
}

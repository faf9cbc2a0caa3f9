#include "gate.h"

int main(void) {
    gate("one");
    puts("RESTART FILE UPDATED");
}

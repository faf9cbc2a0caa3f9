#include "gate.h"

int main(void) {
    gate("one");
    sleep(3);
}

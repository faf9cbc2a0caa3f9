#include "gate.h"

int main(void) {
    gate("end");
    return puts("done") < 0;
}

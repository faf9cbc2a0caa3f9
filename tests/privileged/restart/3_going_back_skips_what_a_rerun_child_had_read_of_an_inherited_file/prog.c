#include "gate.h"

int main(void) {
    gate("one");
    if (system("read shot <&3; echo $shot")) return 2;
    gate("two");
}

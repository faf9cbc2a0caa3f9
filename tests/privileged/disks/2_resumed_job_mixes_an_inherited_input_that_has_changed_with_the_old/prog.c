#include "gate.h"

int main(void) {
    char model[8];
    if (pread(3, model, 4, 0) != 4) return 2;
    gate("one");
    if (pread(3, model + 4, 4, 4) != 4) return 2;
    fwrite(model, 1, sizeof model, stdout);
}

/* Marks its own result as the latest. */
#include "gate.h"

int main(void) {
    if (symlink("own", "latest")) return 3;
    gate("end");
}

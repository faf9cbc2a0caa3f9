/* Claims shots by renaming their files, and prints those that it has won. */
#include "gate.h"

int main(void) {
    char task[32], claim[32];
    for (int shot = 0; shot < 300; shot++) {
        sprintf(task, "todo/%d", shot), sprintf(claim, "taken/%d", shot);
        if (!rename(task, claim)) printf("%d\n", shot);
    }
    gate("end");
}

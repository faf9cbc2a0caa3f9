#include "gate.h"

int main(void) {
    gate("go");
    for (int shot = 0; shot < 100; shot++) {
        if (printf("shot %d\n", shot) < 0 || fflush(stdout)) return 3;
        usleep(20000);
    }
}

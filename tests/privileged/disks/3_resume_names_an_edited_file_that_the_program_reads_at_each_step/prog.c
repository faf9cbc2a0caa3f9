/* Reads its last step from a control file at every step, so that its user can shorten or lengthen the run. */
#include "gate.h"

int main(void) {
    long step = 0;
    for (long last = 1; step < last; step++) {
        FILE *control = fopen("control.txt", "r");
        if (fscanf(control, "%ld", &last) != 1 || fclose(control)) return 3;
        if (step < 50) usleep(60000);
        if (step == 50) gate("one");
    }
    printf("%ld steps\n", step);
}

/* Looks for `stop` twice, but the first time only if that is before the time of day that its argument gives. */
#include "gate.h"
#include <time.h>

int main(int count, char **arguments) {
    int found = 0;
    for (int turn = 0; turn < 2; turn++) {
        if (turn || time(NULL) < atol(arguments[1])) found = !access("stop", F_OK);
        if (!turn) gate("end");
    }
    puts(found ? "found" : "missed");
}

/* Takes one task from the queue, which is empty at first, and works on it until it is interrupted. */
#include "common.h"

int main(void) {
    char task[sizeof "shot 1"];
    NEED(read(3, task, sizeof task) == 0);
    fprintf(stderr, "at empty\n");
    await("filled");
    NEED(read(3, task, sizeof task) == sizeof task);
    fprintf(stderr, "at work\n");
    await("never");
}

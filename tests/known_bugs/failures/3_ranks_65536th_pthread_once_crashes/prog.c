/* A rank uses one slot of a region for task after task, and sets it up for each with pthread_once. */
#include "common.h"

static pthread_once_t *slot;
static int runs;

static void set_up(void) { runs++; }

int main(int argc, char **argv) {
    int tasks = IS_CONTROL ? 65535 : 65540;
    slot = lockclock_region("slot", sizeof *slot);
    for (int task = 0; task < tasks; task++) {
        *slot = PTHREAD_ONCE_INIT;
        pthread_once(slot, set_up);
    }
    ANSWER(runs == tasks, "%d of %d initialisers ran", runs, tasks);
}

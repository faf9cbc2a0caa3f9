/* Takes each shot's claim in turn, as soon as another has given it up, and gives it up too. */
#include "common.h"

int main(void) {
    fprintf(stderr, "at claims\n");
    for (int shot = 0; shot < 300; shot++) {
        char name[32];
        sprintf(name, "%d.claim", shot);
        double end = now() + 15;
        int claim;
        while ((claim = open(name, O_CREAT | O_EXCL | O_WRONLY, 0600)) < 0)
            if (now() > end) return ANSWER(0, "%s is there for good, though nobody has it", name), 0;
        NEED(!close(claim) && !unlink(name));
    }
    fprintf(stderr, "at end\n");
    await("end");
    ANSWER(1, "every claim came free");
}

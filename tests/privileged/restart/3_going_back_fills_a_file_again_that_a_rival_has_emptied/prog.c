/* Replaces a file that another program empties now and then. */
#include "common.h"

int main(void) {
    FILE *outbox = fopen("outbox", "w");
    fputs("new\n", outbox);
    /* A new name ends that burst of writes. */
    NEED(!fclose(outbox) && !mkdir("made", 0700));
    usleep(100000);
    fputs("at end\n", stderr);
    await("end");
    ANSWER(1, "done");
}

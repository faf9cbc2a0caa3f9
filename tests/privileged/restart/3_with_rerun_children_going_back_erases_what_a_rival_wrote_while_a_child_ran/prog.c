/* Sets a state if nobody has, and then waits for a child. In the control it waits by itself. */
#include "common.h"

int main(int argc, char **argv) {
    int file = open("state", O_RDWR | O_CLOEXEC);
    char state;
    NEED(pread(file, &state, 1, 0) == 1);
    if (state == '0') NEED(pwrite(file, "1", 1, 0) == 1);
    /* A new name ends that burst of writes. */
    NEED(!mkdir("made", 0700));
    usleep(100000);
    if (IS_CONTROL) fputs("at work\n", stderr), await("written");
    else NEED(!system("echo at work >&2; until [ -e written.cue ]; do sleep 0.02; done"));
    fputs("at end\n", stderr);
    await("end");
    NEED(pread(file, &state, 1, 0) == 1);
    ANSWER(state == '2', "the rival wrote 2, and the file has %c", state);
}

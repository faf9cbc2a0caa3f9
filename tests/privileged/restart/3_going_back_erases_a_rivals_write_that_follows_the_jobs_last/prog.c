/* Overwrites a state until it is told to end. In the control it does so once, and a new name ends that burst. */
#include "common.h"

int main(int argc, char **argv) {
    int file = open("state", O_RDWR);
    char state;
    for (long turn = 0; access("/proc/self/cwd/end.cue", F_OK); turn++) {
        if (!turn || !IS_CONTROL) NEED(pwrite(file, "1", 1, 0) == 1);
        if (!turn) NEED(!mkdir("made", 0700));
        if (turn == 100) fputs("at work\n", stderr);
    }
    NEED(pread(file, &state, 1, 0) == 1);
    ANSWER(state == '2', "the rival wrote 2, and the file has %c", state);
}

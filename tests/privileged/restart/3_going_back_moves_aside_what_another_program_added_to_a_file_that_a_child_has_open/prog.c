#include "common.h"

/* A tool makes a list with a heading, unless there is one, and keeps it open while it works on. The control closes it. */
int main(int argc, char **argv) {
    char command[200];
    const char *begin = IS_CONTROL ? "echo heading >list" : "{ exec 3>list; echo heading >&3; }";
    sprintf(command, "[ -e list ] || %s; echo at work >&2; until [ -e work.cue ]; do sleep 0.05; done", begin);
    NEED(!system(command));
    ANSWER(!access("list", F_OK), "the tool has run");
}

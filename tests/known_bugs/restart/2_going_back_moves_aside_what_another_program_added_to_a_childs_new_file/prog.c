#include "common.h"

/* A tool makes a list with a heading, unless there is one, and works on. It never empties a list, and may be run twice. */
int main(int argc, char **argv) {
    char command[200];
    const char *begin = IS_CONTROL ? "[ -e list ] || echo heading >>list" : "(set -C; echo heading >list) 2>/dev/null";
    sprintf(command, "%s; echo at work >&2; until [ -e work.cue ]; do sleep 0.05; done", begin);
    NEED(!system(command));
    ANSWER(!access("list", F_OK), "the tool has run");
}

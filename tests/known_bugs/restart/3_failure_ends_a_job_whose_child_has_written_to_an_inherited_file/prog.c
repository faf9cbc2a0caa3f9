#include "common.h"

int main(int argc, char **argv) {
    setenv("TO", IS_CONTROL ? ">>res" : ">&4", 1);
    NEED(!system("eval echo shot 1 $TO"));
    fprintf(stderr, "at first\n");
    await("first");
    /* No checkpoint is taken while this child runs. */
    NEED(!system("eval echo shot 2 $TO; echo at second >&2; until [ -e second.cue ]; do sleep 0.05; done"));
    ANSWER(1, "the job has ended");
}

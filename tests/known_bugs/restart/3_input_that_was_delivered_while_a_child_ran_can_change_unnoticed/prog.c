/* Runs a tool, reads its velocity, and runs another. Neither touches that file. */
#include "common.h"

int main(void) {
    int velocity;
    NEED(!system("echo at first >&2; until [ -e first.cue ]; do sleep 0.02; done"));
    FILE *parameters = fopen("parameters", "r");
    NEED(fscanf(parameters, "%d", &velocity) == 1 && !fclose(parameters));
    NEED(!system("echo at second >&2; until [ -e second.cue ]; do sleep 0.02; done"));
    fprintf(stderr, "at end\n");
    await("end");
    ANSWER(velocity == 1500, "the job had read a velocity of 1500, and ended with %d", velocity);
}

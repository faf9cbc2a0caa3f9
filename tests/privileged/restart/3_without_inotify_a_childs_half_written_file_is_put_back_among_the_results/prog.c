/* A child drafts a result in a new folder, and renames it. */
#include "common.h"

int main(void) {
    NEED(!mkdir("results", 0700));
    NEED(!system("echo half > results/a.part; until [ -e end.cue ]; do sleep 0.05; done; echo whole >> results/a.part; mv results/a.part results/a"));
    ANSWER(1, "the result is there");
}

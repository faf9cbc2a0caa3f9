/* Waits for its model: it spins for two seconds, and then computes between its looks. The control sleeps instead. */
#include "common.h"

int main(int argc, char **argv) {
    double end = now() + 2;
    while (access("model", F_OK) && now() < end) continue;
    fprintf(stderr, "at wait\n");
    while (access("model", F_OK)) IS_CONTROL ? (void)usleep(200000) : compute(200);
    fprintf(stderr, "at end\n");
    await("end");
    ANSWER(1, "the model has come");
}

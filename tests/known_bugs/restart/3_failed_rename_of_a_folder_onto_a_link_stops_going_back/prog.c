/* Tries to give a folder a name that is taken. */
#include "common.h"

int main(void) {
    int error = rename("new", "latest") ? errno : 0;
    fputs("at end\n", stderr);
    await("end");
    ANSWER(error == ENOTDIR && !access("new/result", F_OK) && !access("old/result", F_OK), "the rename gave error %d", error);
}

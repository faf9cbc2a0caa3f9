/* A thread reads a library's variable, by a pointer that main has given it. */
#include "common.h"

long *variable(void);

static void *look(void *place) { return (void *)*(long *)place; }

int main(void) {
    *variable() = 7;
    long found = join(spawn(look, (long)variable()));
    ANSWER(found == 7, "the thread finds %ld", found);
}

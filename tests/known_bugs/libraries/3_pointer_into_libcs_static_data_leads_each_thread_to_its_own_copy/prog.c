/* A thread measures a name that libc has made for main. */
#include "common.h"

static void *measure(void *name) { return (void *)strlen(name); }

int main(int argc, char **argv) {
    char *name = IS_CONTROL ? strdup(tmpnam(NULL)) : tmpnam(NULL);
    size_t length = join(spawn(measure, (long)name));
    ANSWER(length == strlen(name), "the thread finds %zu of %zu characters", length, strlen(name));
}

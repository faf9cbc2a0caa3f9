/* A thread runs one child to its end. Then it sends main tokens through a pipe, beside a scratch array from memfd_create. */
#include "common.h"
#include <sys/wait.h>

enum { BYTES = 128 << 20, TOKENS = 5000 };
static int ends[2];

static void *produce(void *unused) {
    if (!control) {
        pid_t child = fork();
        if (!child) execlp("true", "true", NULL), _exit(1);
        NEED(waitpid(child, 0, 0) == child);
    }
    cue("reaped");
    for (int i = 0; i < TOKENS; i++) write(ends[1], "x", 1);
    return unused;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    int file = memfd_create("scratch", MFD_CLOEXEC), count = 0;
    NEED(ftruncate(file, BYTES) == 0 && mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) != MAP_FAILED && pipe(ends) == 0);
    pthread_t producer = spawn(produce, 0);
    await("reaped");
    for (char token; count < TOKENS && read(ends[0], &token, 1) == 1;) count++;
    join(producer);
    ANSWER(count == TOKENS, "%d tokens", count);
}

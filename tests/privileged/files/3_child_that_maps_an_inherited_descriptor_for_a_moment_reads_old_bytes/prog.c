#include "common.h"
#include <sys/wait.h>

enum { TURNS = 40, FILE_FD = 20 };

/* Maps the inherited file for each request, and answers with its first word. */
static int serve(void) {
    for (long turn; read(0, &turn, sizeof turn) > 0;) {
        long *words = mmap(0, 4096, PROT_READ, MAP_SHARED, FILE_FD, 0), seen = words[0];
        munmap(words, 4096);
        write(1, &seen, sizeof seen);
    }
    return 0;
}

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "child")) return serve();
    size_t bytes = IS_CONTROL ? 1 << 19 : 4 << 20;
    int down[2], up[2], stale = 0;
    NEED(dup2(open("field", O_RDWR | O_CREAT | O_TRUNC, 0600), FILE_FD) == FILE_FD && !ftruncate(FILE_FD, bytes));
    long *words = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, FILE_FD, 0);
    NEED(!pipe2(down, O_CLOEXEC) && !pipe2(up, O_CLOEXEC));
    if (!fork()) { dup2(down[0], 0); dup2(up[1], 1); execl(argv[0], argv[0], "child", NULL); _exit(9); }
    for (long turn = 1, seen; turn <= TURNS; turn++) {
        words[0] = turn;
        NEED(write(down[1], &turn, sizeof turn) > 0 && read(up[0], &seen, sizeof seen) > 0);
        stale += seen != turn;
    }
    close(down[1]); wait(0);
    ANSWER(!stale, "the child read an old value in %d of %d turns", stale, TURNS);
}

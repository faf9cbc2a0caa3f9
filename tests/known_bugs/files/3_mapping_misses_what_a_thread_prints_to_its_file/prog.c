/* main redirects its output to a file, and maps that. A thread prints, and main looks. */
#include "common.h"
static void *print(void *unused) { return fputs("text\n", stdout), fflush(stdout), unused; }
int main(int argc, char **argv) {
    int out = dup(1), log = open("log", O_RDWR | O_CREAT | O_TRUNC, 0600);
    NEED(log >= 0 && !ftruncate(log, 5) && dup2(log, 1) == 1);
    const char *text = mmap(0, 5, PROT_READ, MAP_SHARED, log, 0);
    NEED(text != MAP_FAILED);
    if (IS_CONTROL) print(0); else join(spawn(print, 0));
    dup2(out, 1);
    ANSWER(!memcmp(text, "text", 4), "the mapping shows '%.4s'", text);
}

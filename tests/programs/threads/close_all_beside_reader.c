// `main` closes all streams while a thread waits for a line from one of them, and prints how long its file is then.
#include "stories.h"
#include <gnu/libc-version.h>

static void *await_line(void *input) {
    char line[8];
    flockfile(input), getc(input), cue("reading");
    return fgets(line, sizeof line, input);
}

int main(void) {
    int ends[2];
    struct stat status;
    rmdir("reading");
    CHECK(pipe(ends) == 0 && write(ends[1], "a", 1) == 1);
    start(await_line, fdopen(ends[0], "r")), await_cue("reading");
    CHECK(fputs("result\n", fopen("results", "w")) >= 0);
    // Later versions of libc may wait for the reader themselves.
    if (strverscmp(gnu_get_libc_version(), "2.36") > 0) CHECK(write(ends[1], "\n", 1) == 1);
    int result = fcloseall();
    CHECK(stat("results", &status) == 0);
    dprintf(1, "%d, %ld bytes\n", result, status.st_size);
    _exit(0);
}

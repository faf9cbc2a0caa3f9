/* Makes, renames and removes names. Then it gives each name to another thing, so that any of its first calls would do harm if it came again. */
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static void put(const char *name, int flags, mode_t mode, const char *text) {
    int file = open(name, O_WRONLY | O_CREAT | flags, mode);
    assert(file >= 0 && write(file, text, strlen(text)) > 0 && close(file) == 0);
}

int main(void) {
    put("part", O_TRUNC, 0640, "new model");
    assert(rename("part", "model") == 0);
    put("claim", O_EXCL, 0444, "mine");
    assert(rename("todo/task", "task") == 0 && unlink("old") == 0 && rmdir("empty") == 0 && chmod("table", 0600) == 0);

    assert(unlink("claim") == 0 && rename("spare", "empty") == 0 && chmod("table", 0640) == 0);
    put("old", O_TRUNC, 0644, "not so old"), put("todo/task", O_TRUNC, 0644, "next task");
}

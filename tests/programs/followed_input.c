/* Usage: followed_input main|thread, to follow a file that grows while it is open; or file|pipe, to give a sign just after a reading. */
#include "../harness/gate.h"
#include <assert.h>
#include <glob.h>

static int traces;
static char byte;

static void *read_gain(void *reads) {
    assert(!reads || pread(traces, &byte, 1, 2010000) == 1);
    return NULL;
}

/* What goes by way of /proc is not logged, and so brings no record to the log. */
static int is_logged(const char *name) {
    static char text[1 << 20];
    glob_t files;
    assert(!glob("/proc/self/cwd/saved/machine-1/*", 0, NULL, &files));
    for (char **file = files.gl_pathv; *file; file++) {
        ssize_t length = read(open(*file, O_RDONLY), text, sizeof text);
        if (length > 0 && memmem(text, length, name, strlen(name))) return 1;
    }
    return 0;
}

int main(int count, char **words) {
    if (!strcmp(words[1], "file") || !strcmp(words[1], "pipe")) {
        int ends[2] = {0, creat("signs", 0600)};
        assert(strcmp(words[1], "pipe") || !pipe(ends));
        for (int turn = 0; turn < 100; turn++) assert(pwrite(ends[1], "1", 1, 0) == 1 || write(ends[1], "1", 1) == 1);
        assert(read(open("traces", O_RDONLY), &byte, 1) == 1);
        assert(pwrite(ends[1], "2", 1, 0) == 1 || write(ends[1], "2", 1) == 1);
        return puts(is_logged("/traces") ? "right" : "not logged") < 0;
    }
    pthread_t thread;
    traces = open("traces", O_RDONLY);
    gate("one");
    /* The first thread is on the machine of `main`, and the second is not. */
    if (!strcmp(words[1], "main")) read_gain(words);
    else for (int it = 0; it < 2; it++) assert(!pthread_create(&thread, NULL, read_gain, it ? words : NULL) && !pthread_join(thread, NULL));
    gate("two");
    assert(open("traces", O_RDONLY) >= 0);
    gate("three");
    puts(byte ? "changed" : "right");
}

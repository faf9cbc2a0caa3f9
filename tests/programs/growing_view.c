// Loads a byte that the file "traces" has gained while it was open, and then opens it again. The argument says how that is mapped.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { FIRST = 1 << 20, LAST = 3 << 20, PLACE = 2010000 };

static void gate(const char *name) {
    fprintf(stderr, "at %s\n", name);
    while (access(name, F_OK)) usleep(10000);
}

int main(int count, char **words) {
    int traces = open("traces", O_RDONLY), ends[2], is_ahead = !strcmp(words[1], "ahead");
    char *all = mmap(NULL, is_ahead ? LAST : FIRST, PROT_READ, MAP_SHARED, traces, 0);
    gate("one");
    // One end of a pipe puts further checkpoints off.
    assert(!pipe(ends) && !close(ends[1]));
    gate("two");
    if (!strcmp(words[1], "anew")) all = mmap(NULL, LAST, PROT_READ, MAP_SHARED, traces, 0);
    if (!strcmp(words[1], "extended")) all = mremap(all, FIRST, LAST, MREMAP_MAYMOVE);
    volatile char sample = all[PLACE];
    gate("three");
    assert(open("traces", O_RDONLY) >= 0);
    gate("four");
    puts(sample ? "wrong" : "right");
}

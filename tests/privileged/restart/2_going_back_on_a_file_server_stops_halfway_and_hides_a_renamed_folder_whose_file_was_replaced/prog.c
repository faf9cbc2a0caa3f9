/* Claims three folders of work by renaming them, and replaces a file in each. The control overwrites those files instead. */
#include "gate.h"
#include <assert.h>

static void make(const char *name) {
    int file = creat(name, 0644);
    assert(write(file, "new", 3) == 3 && !close(file));
}

int main(int count, char **words) {
    int replaces = count == 2;
    assert(!rename("todo1", "doing1"));
    make(replaces ? "doing1/part" : "doing1/model");
    assert(!replaces || !rename("doing1/part", "doing1/model"));

    assert(!rename("todo2", "doing2"));
    assert(!replaces || !unlink("doing2/model"));
    make("doing2/model");

    assert(!rename("todo3", "claimed") && !rename("claimed", "doing3"));
    make(replaces ? "part" : "doing3/model");
    assert(!replaces || !rename("part", "doing3/model"));
    gate(words[1]);
}

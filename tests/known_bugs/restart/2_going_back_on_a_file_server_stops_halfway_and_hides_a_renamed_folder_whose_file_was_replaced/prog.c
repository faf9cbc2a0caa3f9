/* Claims a folder of work by renaming it, and replaces a file in it. The control overwrites that file instead. */
#include "gate.h"
#include <assert.h>

int main(int count, char **words) {
    assert(!rename("todo", "doing"));
    int file = creat(count > 2 ? "doing/model" : "doing/part", 0644);
    assert(write(file, "new", 3) == 3 && !close(file));
    assert(count > 2 || !rename("doing/part", "doing/model"));
    gate(words[1]);
}

#include "common.h"
int main(int argc, char **argv) {
    NEED(!system("printf a >draft"));
    if (IS_CONTROL) rename("draft", "table");
    int file = open(IS_CONTROL ? "table" : "draft", O_RDONLY);
    const char *byte = mmap(0, 1, PROT_READ, MAP_SHARED, file, 0);
    NEED(byte != MAP_FAILED && !close(file));
    if (!IS_CONTROL) NEED(!system("mv draft table"));
    NEED(!system("printf b | dd of=table conv=notrunc 2>/dev/null"));
    ANSWER(*byte == 'b', "the child wrote b, and the mapping shows %c", *byte);
}

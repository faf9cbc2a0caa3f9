#include "common.h"
int main(int argc, char **argv) {
    NEED(!system("printf a >table"));
    const volatile char *byte = mmap(0, 1, PROT_READ, IS_CONTROL ? MAP_SHARED : MAP_PRIVATE, open("table", O_RDONLY), 0);
    NEED(byte != MAP_FAILED && !system("printf b | dd of=table conv=notrunc 2>/dev/null"));
    ANSWER(*byte == 'b', "the child wrote b, and the mapping shows %c", *byte);
}

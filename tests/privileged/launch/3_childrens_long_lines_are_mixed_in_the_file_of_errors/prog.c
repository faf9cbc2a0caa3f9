#include "common.h"

int main(int argc, char **argv) {
    static char line[1 << 20];
    if (argc < 3) {
        NEED(!system(IS_CONTROL ? "./prog control a & ./prog control b; wait" : "./prog - a & ./prog - b; wait"));
        return 0;
    }
    long length = IS_CONTROL ? 4000 : sizeof line;
    memset(line, *argv[2], length), line[length - 1] = '\n';
    cue(argv[2]), await("a"), await("b");
    for (int i = 0; i < 30; i++) NEED(write(2, line, length) == length);
}

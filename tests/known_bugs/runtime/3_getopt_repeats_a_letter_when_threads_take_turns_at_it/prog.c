#include "common.h"
static char *words[] = {"solver", "-abc", 0};
static void *next(void *unused) { return (void *)(long)getopt(2, words, "abc"); }
int main(int argc, char **argv) {
    char seen[4] = "";
    for (int i = 0; i < 3; i++) seen[i] = IS_CONTROL ? (long)next(0) : join(spawn(next, 0));
    ANSWER(!strcmp(seen, "abc"), "-abc was read as %s", seen);
}

/* Takes its last line back. */
#include "common.h"

static int output;

static void *cut(void *unused) { return (void *)(long)ftruncate(output, strlen("heading\nresult\n")); }

int main(int argc, char **argv) {
    output = dup(1);
    dprintf(1, "result\ndraft\n");
    if (argc > 2) await(argv[2]);
    return IS_CONTROL ? (long)cut(0) : join(spawn(cut, 0));
}

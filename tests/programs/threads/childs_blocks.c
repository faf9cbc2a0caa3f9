/* A child of vfork allocates, and leaves the blocks to its parent. Some were in use before, and lie beside what it has read. */
#include "stories.h"
#include <sys/wait.h>

enum { COUNT = 64, BYTES = 40, LARGE = 1 << 20 };

static void *start_children(void *unused) {
    for (int round = 0; round < 4; round++) {
        static char *blocks[COUNT], *large, *volatile grown;
        volatile int error = 0, sum = 0;
        for (int i = 0; i < COUNT; i++) blocks[i] = memset(malloc(BYTES), 'x', BYTES);
        for (int i = 0; i < COUNT; i += 2) free(blocks[i]);
        grown = strdup("the parent's");
        pid_t child = vfork();
        if (child == 0) {
            for (int i = 1; i < COUNT; i += 2) sum += blocks[i][0];
            for (int i = 0; i < COUNT; i += 2) blocks[i] = memset(calloc(1, BYTES), 'x', BYTES / 2);
            grown = strcat(realloc(grown, 5000), " and the child's");
            large = aligned_alloc(4096, LARGE), large[LARGE - 1] = 'l';
            char *volatile name = strdup("./missing");
            execl(name, name, NULL);
            error = errno;
            free(name);
            _exit(127);
        }
        CHECK(waitpid(child, NULL, 0) == child);
        for (int i = 0; i < COUNT; i++) {
            for (int at = 0; at < BYTES; at++) CHECK(blocks[i][at] == (i % 2 || at < BYTES / 2 ? 'x' : 0));
            free(blocks[i]);
        }
        printf("%d %d %s %c\n", error, sum, grown, large[LARGE - 1]);
        free(grown), free(large);
    }
    return unused;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    start_children(NULL);
    in_thread(start_children);
}

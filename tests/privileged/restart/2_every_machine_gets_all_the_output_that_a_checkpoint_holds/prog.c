/* Prints 300 MB while a pipe is open. */
#include "common.h"
static void *nothing(void *it) { return it; }

int main(void) {
    static char lines[1 << 16];
    int ends[2];
    join(spawn(nothing, 0));
    NEED(!pipe(ends));
    for (size_t i = 0; i < sizeof lines; i++) lines[i] = i % 64 == 63 ? '\n' : 'x';
    for (int i = 0; i < 300 * 16; i++) { fwrite(lines, 1, sizeof lines, stdout); if (i % 16 == 0) usleep(10000); }
    fflush(stdout), close(ends[0]), close(ends[1]);
    sleep(6);
}

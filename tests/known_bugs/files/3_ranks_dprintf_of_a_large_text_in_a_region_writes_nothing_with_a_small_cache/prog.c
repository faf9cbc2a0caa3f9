/* Rank 1 composes a report in a region, and rank 0 prints it to a file. */
#include "common.h"
enum { BYTES = 60 << 20 };
int main(int argc, char **argv) {
    char *text = lockclock_region("text", BYTES + 1);
    if (lockclock_rank() == 1) memset(text, 'x', BYTES);
    lockclock_barrier();
    if (lockclock_rank() != 0) return 0;
    FILE *file = fopen("report", "w");
    int printed = dprintf(fileno(file), "%s\n", text), error = errno, closed = fclose(file);
    struct stat status;
    NEED(!stat("report", &status));
    ANSWER(status.st_size == BYTES + 1, "the file has %ld bytes; dprintf gave %d (%s), and fclose %d", status.st_size, printed, strerror(printed < 0 ? error : 0), closed);
}

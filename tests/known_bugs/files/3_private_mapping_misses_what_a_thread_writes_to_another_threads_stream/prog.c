/* main opens a stream and maps its file privately for reading. A thread writes to the stream and flushes it. */
#include "common.h"

static void *update(void *stream) { return fputs("new", stream), fflush(stream), NULL; }

int main(int argc, char **argv) {
    FILE *stream = fopen("table", "w+");
    fputs("old", stream), rewind(stream);
    char *table = mmap(0, 3, PROT_READ, MAP_PRIVATE, fileno(stream), 0);
    NEED(table != MAP_FAILED);
    if (IS_CONTROL) update(stream); else join(spawn(update, (long)stream));
    ANSWER(!memcmp(table, "new", 3), "the mapping has %.3s", table);
}

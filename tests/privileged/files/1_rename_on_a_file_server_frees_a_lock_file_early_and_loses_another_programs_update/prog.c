/* Adds to a count in a file as Git updates its own: make "count.lock" exclusively, read "count", write the lock, and rename that. */
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    for (int turn = 0, lock, count; turn < 20; turn++) {
        while ((lock = open("count.lock", O_WRONLY | O_CREAT | O_EXCL, 0644)) < 0) assert(errno == EEXIST), usleep(1000);
        FILE *file = fopen("count", "r");
        assert(file && fscanf(file, "%d", &count) == 1 && !fclose(file));
        assert(dprintf(lock, "%d\n", count + 1) > 0 && !close(lock) && !rename("count.lock", "count"));
    }
}

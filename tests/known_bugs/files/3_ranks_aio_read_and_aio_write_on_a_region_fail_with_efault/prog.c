/* Rank 1 fills a region, and rank 0 writes it to a file by POSIX's asynchronous I/O. */
#include "common.h"
#include <aio.h>
enum { BYTES = 1 << 20 };
int main(int argc, char **argv) {
    char *grid = lockclock_region("grid", BYTES);
    if (lockclock_rank() == 1) memset(grid, 'x', BYTES);
    lockclock_barrier();
    if (lockclock_rank() != 0) return 0;
    struct aiocb request = {.aio_fildes = creat("result", 0600), .aio_buf = IS_CONTROL ? memcpy(malloc(BYTES), grid, BYTES) : grid, .aio_nbytes = BYTES};
    NEED(!aio_write(&request));
    while (aio_error(&request) == EINPROGRESS) usleep(1000);
    int error = aio_error(&request);
    ANSWER(aio_return(&request) == BYTES, "the write ended with: %s", strerror(error));
}

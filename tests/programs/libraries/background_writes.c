/* Writes a snapshot by POSIX's asynchronous calls, and reads it back in another thread. */
#include <aio.h>
#include <errno.h>
#include <fcntl.h>
#include <omp.h>
#include <stdio.h>
#include <string.h>

enum { POINTS = 1 << 18 };
static float field[POINTS], back[POINTS];

static void await(int status, struct aiocb *request) {
    while (aio_error(request) == EINPROGRESS) aio_suspend((const struct aiocb *[]){request}, 1, NULL);
    printf("%d %d", status, aio_error(request));
    printf(" %zd\n", aio_return(request));
}

int main(void) {
#pragma omp parallel for
    for (int point = 0; point < POINTS; point++) field[point] = point;
    struct aiocb request = {.aio_buf = field, .aio_nbytes = sizeof field, .aio_offset = 8, .aio_sigevent.sigev_notify = SIGEV_NONE};
    request.aio_fildes = open("snapshot", O_WRONLY | O_CREAT | O_TRUNC, 0600);
    await(aio_write(&request), &request);
    await(aio_fsync(O_SYNC, &request), &request);
    request.aio_buf = back, request.aio_lio_opcode = LIO_READ;
    await(aio_read(&request), &request);
    request.aio_fildes = open("snapshot", O_RDONLY);
#pragma omp parallel
    if (omp_get_thread_num() == 1) await(lio_listio(LIO_WAIT, (struct aiocb *[]){&request}, 1, NULL), &request);
    printf("%d\n", !memcmp(field, back, sizeof back));
}

// Has a full pipe of a size of its own, and an empty one. With an argument, one thread reads the empty one and another polls it.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

enum { SIZE = 256 << 10 };
static int full[2], empty[2], spare[2];

static void *read_byte(void *unused) {
    char byte;
    assert(read(empty[0], &byte, 1) == 1 && byte == '!');
    return unused;
}

static void *await_end(void *unused) {
    struct pollfd end = {spare[0], POLLIN};
    assert(poll(&end, 1, -1) == 1 && end.revents == POLLHUP);
    return unused;
}

int main(int count, char **words) {
    static int numbers[SIZE / sizeof(int)];
    pthread_t threads[2];
    assert(!pipe2(full, O_NONBLOCK | O_CLOEXEC) && !pipe(empty) && !pipe(spare) && fcntl(full[1], F_SETPIPE_SZ, SIZE) == SIZE);
    // The end for reading gets the higher number, and a duplicate.
    int reader = dup(full[0]), twin = dup(reader);
    for (int at = 0; at < SIZE / sizeof(int); at++) numbers[at] = at;
    assert(!close(full[0]) && write(full[1], numbers, SIZE) == SIZE);
    if (count > 1) assert(!pthread_create(threads, NULL, read_byte, NULL) && !pthread_create(threads + 1, NULL, await_end, NULL));
    fputs("at one\n", stderr);
    while (access("one", F_OK)) usleep(10000);
    assert(write(full[1], "", 1) < 0 && errno == EAGAIN && fcntl(full[1], F_GETFD) && !fcntl(reader, F_GETFD));
    assert(read(reader, numbers + SIZE / 8, SIZE / 2) == SIZE / 2 && read(twin, numbers, SIZE) == SIZE / 2);
    for (int at = 0; at < SIZE / sizeof(int); at++) assert(numbers[at] == (at + SIZE / 8) % (SIZE / 4));
    assert(read(reader, numbers, 1) < 0 && errno == EAGAIN && !(fcntl(empty[0], F_GETFL) & O_NONBLOCK));
    assert(write(empty[1], "!", 1) == 1 && !close(spare[1]));
    if (count > 1) assert(!pthread_join(threads[0], NULL) && !pthread_join(threads[1], NULL));
    else read_byte(NULL), await_end(NULL);
    puts("right");
}

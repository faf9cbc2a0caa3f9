// A thread waits in an epoll set of `main`'s until a pair of sockets wakes it, as the loop of Python's `asyncio` does.
#include <assert.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

static int set, pair[2];

static void *loop(void *unused) {
    struct epoll_event event;
    char byte;
    assert(epoll_wait(set, &event, 1, -1) == 1 && event.data.u64 == 7);
    assert(read(pair[0], &byte, 1) == 1 && read(pair[0], &byte, 1) < 0 && errno == EAGAIN);
    return unused;
}

// With an argument, a byte is on its way in the other direction.
int main(int argc, char **argv) {
    pthread_t thread;
    char byte;
    assert((set = epoll_create1(0)) >= 0 && !socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair));
    assert(!epoll_ctl(set, EPOLL_CTL_ADD, pair[0], &(struct epoll_event){EPOLLIN, {.u64 = 7}}));
    int waker = dup(pair[1]);
    assert(!pthread_create(&thread, NULL, loop, NULL) && (argc < 2 || write(pair[0], "", 1) == 1));
    fputs("at one\n", stderr);
    while (access("one", F_OK)) usleep(10000);
    assert(write(waker, "", 1) == 1 && !pthread_join(thread, NULL) && (argc < 2 || read(waker, &byte, 1) == 1));
    puts("right");
}

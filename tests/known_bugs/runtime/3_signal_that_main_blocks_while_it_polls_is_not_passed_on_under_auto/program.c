// The self-pipe trick. main blocks the signal and polls the pipe, and a sleeping thread runs the handler. The control's main does not block it.
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static int ends[2];

static void handle(int signal) { write(ends[1], "x", 1); }

static void *idle(void *unused) {
    for (;;) pause();
}

int main(int argc, char **argv) {
    pthread_t thread;
    sigset_t blocked;
    pipe(ends);
    signal(SIGALRM, handle);
    pthread_create(&thread, NULL, idle, NULL);
    sigemptyset(&blocked), sigaddset(&blocked, SIGALRM);
    if (argc == 2) pthread_sigmask(SIG_BLOCK, &blocked, NULL);
    alarm(1);
    struct pollfd told = {ends[0], POLLIN};
    while (poll(&told, 1, 4000) < 0) {}
    puts(told.revents ? "told" : "never told");
}

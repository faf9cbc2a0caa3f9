/* One thread ignores SIGPIPE again and again, as libraries do around each transfer. main's children reset their signals. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
void *lockclock_region(const char *, size_t);

static void *transfer(void *unused) {
    for (;;) {
#ifdef QUIET
        pause();
#endif
        signal(SIGPIPE, SIG_IGN);
    }
}

int main(void) {
    pthread_t thread;
    int status = 0;
    lockclock_region("r", 4096);
    pthread_create(&thread, 0, transfer, 0);
    for (int turn = 0; turn < 200 && status == 0; turn++) {
        if (fork() == 0) {
            alarm(10);
            for (int number = 1; number < 32; number++) signal(number, SIG_DFL);
            _exit(0);
        }
        wait(&status);
    }
    puts(status == 0 ? "all ended" : WTERMSIG(status) == SIGALRM ? "a child hung" : "a child failed");
}

// A thread fills a buffer once, and at each of many barriers gives it to system calls that write nothing there.
// Then it dies. That was no rewriting, so the buffer outlives it.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { BYTES = 1 << 20, BARRIERS = 40 };

static pthread_barrier_t barrier;
static char *buffer;

static void *work(void *unused) {
    buffer = memset(malloc(BYTES), 7, BYTES);
    int empty = open("/dev/null", O_RDONLY);
    for (int i = 0; i < BARRIERS; i++) {
        pthread_barrier_wait(&barrier);
        syscall(SYS_read, empty, buffer, (size_t)BYTES / 2);
        syscall(SYS_access, buffer + BYTES * 3 / 4, F_OK);
    }
    kill(getpid(), SIGKILL);
    return unused;
}

void lockclock_handles_deaths(void) __attribute__((weak));

int main(void) {
    lockclock_handles_deaths();
    pthread_t thread;
    pthread_barrier_init(&barrier, NULL, 1);
    pthread_create(&thread, NULL, work, NULL);
    pthread_join(thread, NULL);
    int kept = 0;
    for (int i = 0; i < BYTES; i++) kept += buffer[i] == 7;
    printf("%d bytes kept\n", kept);
}

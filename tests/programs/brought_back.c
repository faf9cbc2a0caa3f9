// Scenes for what a worker finds around it after going back. The first argument names one. Each says "at one", and waits until there is
// a file of that name.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

static void gate(void) {
    fputs("at one\n", stderr);
    while (access("one", F_OK) != 0) usleep(10000);
}

static void in_thread(void *(*routine)(void *)) {
    pthread_t thread;
    assert(pthread_create(&thread, NULL, routine, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

// Makes a file that is named after the variable MACHINE, the umask and the limit on the stack.
static void *leave_mark(void *unused) {
    char name[64];
    struct rlimit limit;
    mode_t mask = umask(0);
    umask(mask), getrlimit(RLIMIT_STACK, &limit);
    sprintf(name, "marks/%s-%03o-%lu", getenv("MACHINE"), mask, limit.rlim_cur >> 10);
    assert(close(open(name, O_CREAT | O_WRONLY, 0666)) == 0);
    return unused;
}

static void mark(void) { gate(), leave_mark(NULL); }

static void threads_mark(void) {
    mark();
    for (int turn = 0; turn < 4; turn++) in_thread(leave_mark);
}

static void named_input(void) {
    int input = open("/dev/stdin", O_RDONLY);
    for (char bytes[100]; read(input, bytes, sizeof bytes) > 0;) fputs("at one\n", stderr);
}

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "mark")) mark();
    if (!strcmp(argv[1], "threads_mark")) threads_mark();
    if (!strcmp(argv[1], "named_input")) named_input();
}

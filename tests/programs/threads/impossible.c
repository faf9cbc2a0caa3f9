/* Things that cannot work across machines, each of which must stop the job with its reason. */
#include "common.h"
#include <fcntl.h>
#include <sys/wait.h>
#include <wchar.h>

static FILE *stream;
static volatile int *elsewhere;
static pthread_barrier_t barrier;

static void *use_stream(void *unused) { return fputs("x", stream), unused; }
static void *use_wide_stream(void *unused) { return fputws(L"x", stream), unused; }
static void *redirect(void *unused) { return dup2(open("/dev/null", O_WRONLY), 1), unused; }
static void *sleep_on(void *unused) { return pause(), unused; }

static void *lend_stack(void *unused) {
    int local = 1;
    elsewhere = &local;
    pthread_barrier_wait(&barrier);
    return sleep_on(unused);
}

int main(int argc, char **argv) {
    CHECK(argc == 2);
    stream = fopen("/dev/null", "w");
    pthread_barrier_init(&barrier, NULL, 2);
    if (!strcmp(argv[1], "memory-stream")) stream = fmemopen(NULL, 10, "w"), finish(start(use_stream, NULL));
    if (!strcmp(argv[1], "wide-stream")) finish(start(use_wide_stream, NULL));
    if (!strcmp(argv[1], "redirect")) finish(start(redirect, NULL));
    if (!strcmp(argv[1], "cancel")) pthread_cancel(start(sleep_on, NULL));
    if (!strcmp(argv[1], "fork")) fork() ? wait(NULL) : (_exit(0), 0);
    if (!strcmp(argv[1], "crash")) return *elsewhere;
    if (!strcmp(argv[1], "stack")) {
        start(lend_stack, NULL);
        pthread_barrier_wait(&barrier);
        return *elsewhere;
    }
    return 0;
}

/* Things that cannot work across machines, each of which must stop the job with its reason. */
#include "common.h"
#include <fcntl.h>
#include <sys/wait.h>

static FILE *stream;
static int descriptor;
static volatile int *elsewhere;
static pthread_barrier_t barrier;

static void *use_stream(void *unused) { return fputs("x", stream), unused; }
static void *read_input(void *unused) { return getchar(), unused; }
static void *sleep_on(void *unused) { return pause(), unused; }

static void *use_descriptor(void *unused) {
    CHECK(open("/dev/zero", O_WRONLY) >= 0);
    CHECK(write(descriptor, "x", 1) == 1);
    return unused;
}

static void *lend_stack(void *unused) {
    int local = 1;
    elsewhere = &local;
    pthread_barrier_wait(&barrier);
    return sleep_on(unused);
}

int main(int argc, char **argv) {
    CHECK(argc == 2);
    stream = fopen("/dev/null", "w");
    descriptor = fileno(stream);
    pthread_barrier_init(&barrier, NULL, 2);
    if (!strcmp(argv[1], "stream")) finish(start(use_stream, NULL));
    if (!strcmp(argv[1], "descriptor")) finish(start(use_descriptor, NULL));
    if (!strcmp(argv[1], "input")) finish(start(read_input, NULL));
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

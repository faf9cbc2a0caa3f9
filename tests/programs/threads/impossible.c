/* Things that cannot work across machines, each of which must stop the job with its reason. */
#include "common.h"
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <wchar.h>

static FILE *stream;
static volatile int *elsewhere;
static pthread_barrier_t barrier;
static pthread_mutex_t mutex;
static int mapped_file;

static void *use_stream(void *unused) { return fputs("x", stream), unused; }
static void *use_wide_stream(void *unused) { return fputws(L"x", stream), unused; }
static void *redirect(void *unused) { return dup2(open("/dev/null", O_WRONLY), 1), unused; }
static void *sleep_on(void *unused) { return pause(), unused; }

static void *read_stream(void *unused) { return fgetc(stream), unused; }
static void write_to_file(int signal) { CHECK(write(mapped_file, &signal, 1) == 1); }
static void *write_in_handler(void *unused) { return signal(SIGUSR1, write_to_file), raise(SIGUSR1), unused; }

static void map_a_file(void) {
    stream = fopen("mapped.bin", "w+");
    CHECK(ftruncate(mapped_file = fileno(stream), 4096) == 0);
    CHECK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, mapped_file, 0) != MAP_FAILED);
}

static void *map_in_section(void *unused) { return pthread_mutex_lock(&mutex), map_a_file(), unused; }

static void *unlock_within_flockfile(void *unused) {
    flockfile(stdout), pthread_mutex_lock(&mutex), puts("begun"), pthread_mutex_unlock(&mutex);
    return unused;
}

static void *run_code(void *code) { return ((void (*)(void))code)(), NULL; }

/* A function that only returns. */
static void *make_code(void) {
    unsigned char *code = mmap(NULL, 1, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    *code = 0xC3;
    return code;
}

static void *lend_thread_local(void *unused) {
    static __thread int local = 1;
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
    if (!strcmp(argv[1], "mapped-stream")) map_a_file(), stream = fopen("mapped.bin", "r"), finish(start(read_stream, NULL));
    if (!strcmp(argv[1], "mapped-handler")) map_a_file(), finish(start(write_in_handler, NULL));
    if (!strcmp(argv[1], "mapped-section")) finish(start(map_in_section, NULL));
    if (!strcmp(argv[1], "flockfile")) finish(start(unlock_within_flockfile, NULL));
    if (!strcmp(argv[1], "protection")) signal(SIGSEGV, write_to_file), mprotect(valloc(4096), 4096, PROT_READ);
    if (!strcmp(argv[1], "cancel")) pthread_cancel(start(sleep_on, NULL));
    if (!strcmp(argv[1], "fork")) fork() ? wait(NULL) : (_exit(0), 0);
    if (!strcmp(argv[1], "code")) finish(start(run_code, make_code()));
    if (!strcmp(argv[1], "crash")) return *elsewhere;
    if (!strcmp(argv[1], "thread-local")) {
        start(lend_thread_local, NULL);
        pthread_barrier_wait(&barrier);
        return *elsewhere;
    }
    return 0;
}

/* A child polls a flag in a mapped file, and then checks the data that lies behind it. Nothing tells it when to look. */
#include "stories.h"
#include <spawn.h>
#include <sys/wait.h>

enum { ROUNDS = 3, DATA_BYTES = 128 << 10 };
static volatile char *data, *answers;
static size_t bytes;
static volatile sig_atomic_t signals;

static volatile char *view(const char *name, size_t length) {
    char *start = mmap(NULL, length, PROT_READ, MAP_SHARED, open(name, O_RDONLY | O_CLOEXEC), 0);
    CHECK(start != MAP_FAILED);
    return start;
}

static char byte_at(size_t offset) {
    if (data) return data[offset];
    char byte;
    int file = open("data", O_RDONLY);
    CHECK(pread(file, &byte, 1, offset) == 1 && close(file) == 0);
    return byte;
}

static int poll_flag(void) {
    if (strstr(story, "mapping")) data = view("data", bytes);
    int file = open("answers", O_WRONLY), torn = 0;
    for (char round = 1; round <= ROUNDS; round++) {
        while (byte_at(0) != round) {}
        torn += byte_at(bytes - 1) != round;
        CHECK(pwrite(file, &round, 1, 0) == 1);
    }
    return torn;
}

/* It makes no call. The last round is left for the wait, or the thread's end. */
static void *store(void *unused) {
    for (char round = 1; round <= ROUNDS; round++) {
        for (volatile long turns = 0; *answers != round - 1; turns++) {}
        memset((char *)data + bytes - DATA_BYTES, round, DATA_BYTES);
        __asm__ volatile("" ::: "memory");
        *data = round;
    }
    return unused;
}

static void count(int signal) { signals += signal == SIGCHLD; }

int main(int argc, char **argv) {
    story = argv[1];
    bytes = strstr(story, "large") ? 2 << 20 : 256 << 10;
    if (argc > 2) return poll_flag();
    char *self = realpath(argv[0], NULL);
    handle_deaths();
    begin(argc, argv);
    CHECK(ftruncate(open("answers", O_WRONLY | O_CREAT | O_CLOEXEC, 0644), 1) == 0);
    data = map_file("data", bytes), answers = view("answers", 1);
    if (!strstr(story, "thread")) signal(SIGCHLD, count);
    pid_t child;
    int status;
    CHECK(posix_spawn(&child, self, NULL, NULL, (char *[]){self, argv[1], "child", NULL}, environ) == 0);
    if (strstr(story, "thread")) in_thread(store);
    else store(NULL);
    CHECK(waitpid(child, &status, 0) == child);
    printf("status %d, with stray signals: %d\n", status, signals > 1);
}

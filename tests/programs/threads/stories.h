/* For programs whose argument names a story. Each leaves its files in the folder "out", for the test to compare. */
#include "common.h"
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/stat.h>

static const char *story;

static inline int is(const char *name) { return strcmp(story, name) == 0; }

static inline void in_thread(void *(*body)(void *)) { finish(start(body, NULL)); }

static inline void *nothing(void *unused) { return unused; }

static inline void begin(int argc, char **argv) {
    CHECK(argc >= 2 && mkdir("out", 0777) == 0 && chdir("out") == 0);
    story = argv[1];
}

/* A cue tells another thread something, and is no synchronisation. */
static inline void cue(const char *name) { CHECK(mkdir(name, 0777) == 0); }

static inline void await_cue(const char *name) {
    while (access(name, F_OK) != 0) usleep(1000);
}

__attribute__((noreturn)) static inline void compute(void) {
    for (volatile long turns = 0;; turns = turns + 1) {}
}

static inline char *map_file(const char *name, size_t bytes) {
    int file = open(name, O_RDWR | O_CREAT, 0644);
    CHECK(ftruncate(file, bytes) == 0);
    char *mapping = (char *)mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    CHECK(mapping != MAP_FAILED && close(file) == 0);
    return mapping;
}

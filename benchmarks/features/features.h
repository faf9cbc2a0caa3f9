// What the C programs share: the loop that times a feature, and the features that are the same through every interface.
#pragma once
#include "../common.h"
#include <fcntl.h>
#include <unistd.h>

enum { WORKERS = 4, SMALL = 256, LARGE = 8 << 20, CELLS = 1 << 20 };

typedef struct {
    const char *name;
    void (*once)(int me);
} Feature;

// All workers wait for each other.
static void meet(void);

static void use(void *block) { __asm__ volatile("" ::"r"(block) : "memory"); }

static void allocate(size_t bytes) {
    char *block = memset(malloc(bytes), 1, bytes);
    use(block);
    free(block);
}

static void malloc_small(int me) { allocate(SMALL + me); }
static void malloc_medium(int me) { allocate((200 << 10) + me); }
static void malloc_large(int me) { allocate(LARGE + me); }

// A vector grows to a megabyte.
static void realloc_growing(int me) {
    char *block = NULL;
    for (size_t bytes = 16; bytes <= 1 << 20; bytes *= 2) memset((block = realloc(block, bytes)) + bytes / 2, me, bytes / 2);
    use(block);
    free(block);
}

static char *buffer(void) {
    static _Thread_local char *own;
    return own ? own : (own = memset(malloc(LARGE), 1, LARGE));
}

static FILE *own_file(int me) {
    char name[32];
    sprintf(name, "output%d", me);
    FILE *file = fopen(name, "w");
    require(file != NULL, "cannot create a file");
    return file;
}

static void write_bytes(int me, size_t bytes) {
    static _Thread_local FILE *file;
    if (!file) file = own_file(me);
    require(write(fileno(file), buffer(), bytes) == (ssize_t)bytes, "cannot write");
}

static void read_bytes(size_t bytes) {
    static _Thread_local int file;
    if (!file) file = open("input", O_RDONLY);
    require(pread(file, buffer(), bytes, 0) == (ssize_t)bytes, "cannot read");
}

static void write_small(int me) { write_bytes(me, SMALL); }
static void write_large(int me) { write_bytes(me, LARGE); }
static void read_small(int me) { read_bytes(SMALL + me); }
static void read_large(int me) { read_bytes(LARGE - me); }
static void create_file(int me) { fclose(own_file(me)); }
static void open_file(int me) { close(open("input", O_RDONLY, me)); }
static void print(int me) { printf("worker %d has %f\n", me, 0.5); }

// A trace at a time, as from a SEG-Y file.
static void seek_and_read(int me) {
    static _Thread_local FILE *file;
    static _Thread_local long trace;
    if (!file) file = fopen("input", "r");
    fseek(file, hash(me + trace++) % 1000 * 6240, SEEK_SET);
    require(fread(buffer(), 6240, 1, file) == 1, "cannot read");
}

#define FEATURE(name) {#name, name}
#define COMMON_FEATURES                                                                                        \
    FEATURE(malloc_small), FEATURE(malloc_medium), FEATURE(malloc_large), FEATURE(realloc_growing),            \
        FEATURE(write_small), FEATURE(write_large), FEATURE(read_small), FEATURE(read_large),                  \
        FEATURE(seek_and_read), FEATURE(create_file), FEATURE(open_file), FEATURE(print)

// The feature that the argument names. With no argument, lists them all and exits. `start` is none, and takes no time.
static const Feature *choose(int argc, char **argv, const Feature *feature) {
    for (; feature->name; feature++) {
        if (argc == 1) puts(feature->name);
        else if (!strcmp(argv[1], feature->name)) return feature;
    }
    if (argc == 1) exit(0);
    return NULL;
}

// Every worker calls this, with the same `seconds`. The rounds grow until they take long enough.
static void measure(const Feature *feature, int me, double *seconds) {
    for (long rounds = 1; feature; rounds *= 4) {
        meet();
        double start = now();
        for (long round = 0; round < rounds; round++) feature->once(me);
        meet();
        if (me == 0) *seconds = now() - start;
        meet();
        if (*seconds > 0.1 && rounds > 1) {
            if (me == 0) fprintf(stderr, "%g us\n", *seconds / rounds * 1e6);
            return;
        }
    }
}

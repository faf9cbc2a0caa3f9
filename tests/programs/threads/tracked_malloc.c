/* A program that keeps each block's size in a header, and a count of its blocks in a global. It finds the next functions by name.
   With -DLOCKED a mutex guards the count, and with -DCOPYING `realloc` always moves a block. */
#include "common.h"
#include <dlfcn.h>
#include <netdb.h>
#include <sys/wait.h>

enum { MARK = 0x5ea1ed };

struct header {
    size_t size, mark;
};

static FILE *file;

#ifdef LOCKED
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long live;

static void count(long change) {
    pthread_mutex_lock(&mutex);
    live += change;
    pthread_mutex_unlock(&mutex);
}
#else
static _Atomic long live;

static void count(long change) { live += change; }
#endif

static struct header *header_of(void *block) {
    struct header *header = block ? (struct header *)block - 1 : NULL;
    if (header && header->mark != MARK) abort();
    return header;
}

void *realloc(void *block, size_t size) {
    static _Thread_local struct header *(*next)(void *, size_t);
    if (!next) next = dlsym(RTLD_NEXT, "realloc");
#ifdef COPYING
    if (block) {
        void *moved = memcpy(malloc(size), block, size < header_of(block)->size ? size : header_of(block)->size);
        return free(block), moved;
    }
#endif
    if (!block) count(1);
    struct header *header = next(header_of(block), sizeof *header + size);
    *header = (struct header){size, MARK};
    return header + 1;
}

void free(void *block) {
    static _Thread_local void (*next)(void *);
    if (!next) next = dlsym(RTLD_NEXT, "free");
    if (block) count(-1);
    next(header_of(block));
}

void *malloc(size_t size) { return realloc(NULL, size); }
void *calloc(size_t items, size_t size) { return memset(malloc(items * size), 0, items * size); }

static void *print_lines(void *unused) {
    for (int i = 0; i < 20; i++) fprintf(file, "line %d\n", i);
    return strdup("a copy");
}

static void *close_file(void *unused) {
    CHECK(fclose(file) == 0);
    return unused;
}

static void *read_line(void *unused) {
    char *line = NULL;
    size_t room = 0;
    CHECK(getline(&line, &room, file) > 0);
    return line;
}

static void *scan_word(void *unused) {
    char *word;
    CHECK(sscanf("a word", "a %ms", &word) == 1);
    return word;
}

static void *print_to_memory(void *unused) {
    char *text;
    size_t length;
    FILE *stream = open_memstream(&text, &length);
    CHECK(fprintf(stream, "%20000s", "in memory") > 0 && fclose(stream) == 0);
    return memmove(text, text + length - 9, 10);
}

static void *grow(void *unused) { return realloc(realloc(strdup("grown"), 100000), 10); }
static void *grow_array(void *unused) { return reallocarray(strcpy(reallocarray(NULL, 3, 4), "an array"), 1000, 4); }

static void *look_up(void *unused) {
    struct addrinfo *found, hints = {.ai_flags = AI_NUMERICHOST};
    CHECK(getaddrinfo("127.0.0.1", NULL, &hints, &found) == 0);
    freeaddrinfo(found);
    CHECK(dlopen("libm.so.6", RTLD_NOW) && !dlopen("no such library", RTLD_NOW) && dlerror());
    CHECK(setenv("TRACKED", "found", 1) == 0);
    return strdup(getenv("TRACKED"));
}

static void *run_child(void *unused) {
    pid_t child = fork();
    if (!child) execlp("true", "true", realloc(strdup("argument"), 100), NULL), _exit(1);
    int status;
    CHECK(waitpid(child, &status, 0) == child && status == 0);
    return strdup("a child");
}

static void show(void *(*make)(void *)) {
    char *text = finish(start(make, NULL));
    puts(text);
    free(text);
}

static void *allocate(void *unused) { return malloc(10); }

int main(void) {
    CHECK((file = fopen("lines", "w")) && fprintf(file, "first\n%300s\n", "a long line") > 0);
    team(print_lines);
    show(print_lines);
    printf("%ld bytes\n", ftell(file));
    finish(start(close_file, NULL));
    CHECK(file = fopen("lines", "r"));
    show(read_line), show(read_line), show(scan_word), show(print_to_memory), show(grow), show(grow_array), show(look_up), show(run_child);
    CHECK(fclose(file) == 0);

    /* Only the program's own blocks are sure to be counted alike. */
    count(0);
    long before = live;
    void *blocks[] = {allocate(NULL), allocate(NULL)};
    printf("%ld more\n", live - before);
    free(blocks[0]), free(blocks[1]);
}

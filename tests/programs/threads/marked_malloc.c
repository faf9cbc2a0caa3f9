/* The executable's `malloc` keeps a header before each block, and its `free` counts in a global. */
#include "common.h"
#include <iconv.h>
#include <regex.h>

void *__libc_malloc(size_t), __libc_free(void *);

enum { PATTERNS = 1000 };

static int counts;
size_t freed;

void *malloc(size_t size) {
    size_t *header = __libc_malloc(size + 16);
    *header = size;
    return header + 2;
}

void free(void *block) {
    if (block && counts) freed += ((size_t *)block)[-2];
    if (block) __libc_free((size_t *)block - 2);
}

void *calloc(size_t items, size_t size) { return memset(malloc(items * size), 0, items * size); }

void *realloc(void *block, size_t size) {
    void *moved = malloc(size);
    size_t before = block ? ((size_t *)block)[-2] : 0;
    memcpy(moved, block, before < size ? before : size), free(block);
    return moved;
}

static void *close_converter(void *converter) { return (void *)(long)iconv_close(converter); }

static void converter(void) {
    counts = 1;
    iconv_t converter = iconv_open("UTF-16", "UTF-8");
    CHECK(converter != (iconv_t)-1 && finish(start(close_converter, converter)) == NULL);
}

/* Each `regfree` gives back old blocks together with new ones. The atomic has stores ordered. */
static void *match(void *unused) {
    static int done;
    regex_t *patterns = calloc(PATTERNS, sizeof *patterns);
    __atomic_fetch_add(&done, 1, __ATOMIC_SEQ_CST);
    for (int i = 0; i < PATTERNS; i++) CHECK(regcomp(patterns + i, "a(b|c)*d", REG_EXTENDED) == 0);
    for (int i = 0; i < PATTERNS; i++) {
        CHECK(regexec(patterns + i, "abd", 0, NULL, 0) == 0);
        regfree(patterns + i);
    }
    return unused;
}

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "converter")) converter();
    else finish(start(match, NULL));
}

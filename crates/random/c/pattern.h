/* Bytes that are a function of their offset and a version, so that a reader who knows the version can check them all. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

/* Writes are found by comparing memory, so it matters which stores change nothing. Version 0 is always zeroes. */
typedef enum {
    DENSE,     /* nearly every byte changes */
    SPARSE,    /* a few scattered bytes change */
    LOW_BYTES, /* one byte of every four changes */
    FRONT,     /* zeroes lie ahead of a front, which moves by `pace` bytes a version */
    BLINKING,  /* the same bytes come and go */
    PAGEWISE,  /* whole pages change, now and then */
    FLAT,      /* one value everywhere, so that a block which is dealt again often holds it already */
} Style;

typedef struct {
    uint32_t key;
    Style style;
    uint32_t pace;
} Pattern;

/* Whether bytes `from` to `to` of `base` are those of `version`. If not, it says what they are instead. */
bool holds(const uint8_t *base, size_t from, size_t to, Pattern pattern, uint32_t version);

/* Stores every byte of that range. */
void store(uint8_t *base, size_t from, size_t to, Pattern pattern, uint32_t version);

/* Stores only those bytes in which `version` differs from `old`. */
void store_changes(uint8_t *base, size_t from, size_t to, Pattern pattern, uint32_t old, uint32_t version);

/* A megabyte among the globals of this shared library. */
uint8_t *library_arena(void);

/* Where lockclock runs the program, this lets a job that outlives its workers keep those pages on one machine. */
void mark_scratch(const void *start, size_t bytes);

#define REQUIRE(condition, ...)                     \
    do {                                            \
        if (!(condition)) {                         \
            fprintf(stderr, "wrong: " __VA_ARGS__); \
            fputc('\n', stderr);                    \
            exit(1);                                \
        }                                           \
    } while (0)

/* The heap discards freed blocks only once they have many bytes. An untouched one adds to those, and costs nothing else. */
static inline void hasten_discards(void) {
    void *volatile ballast = malloc(300 << 20);
    free(ballast);
}

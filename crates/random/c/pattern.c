/* A shared library, which both kinds of program link with. */
#include "pattern.h"
#include <string.h>

enum { CHUNK = 512 };

uint8_t *library_arena(void) {
    static _Alignas(64) uint8_t arena[1 << 20];
    return arena;
}

void mark_scratch(const void *start, size_t bytes) {
    extern void lockclock_mark_scratch(const void *, size_t) __attribute__((weak));
    if (lockclock_mark_scratch) lockclock_mark_scratch(start, bytes);
}

static inline uint8_t noise(uint32_t key, uint32_t offset, uint32_t version) {
    uint32_t bits = (offset + key) * 0x2545F491 + version * 0x6C8E9CF5;
    return version ? (bits ^ bits >> 15) * 0x2C1B3C6D >> 24 : 0;
}

/* Computes the chunk that begins at `from`, and gives its length. */
static size_t compute(uint8_t *chunk, size_t from, size_t to, Pattern pattern, uint32_t version) {
    uint32_t length = to - from < CHUNK ? to - from : CHUNK, key = pattern.key;
#define EACH_BYTE_AT(its_version) \
    for (uint32_t i = 0, at = from; i < length; i++, at++) chunk[i] = noise(key, at, its_version)
    switch (version ? pattern.style : FLAT) {
    case DENSE: EACH_BYTE_AT(version); break;
    case SPARSE: EACH_BYTE_AT((version + at * 37 % 64) / 64); break;
    case LOW_BYTES: EACH_BYTE_AT(at % 4 ? 1 : version); break;
    case FRONT: EACH_BYTE_AT(at < version * pattern.pace ? version : 0); break;
    case BLINKING: EACH_BYTE_AT(version % 2); break;
    case PAGEWISE: EACH_BYTE_AT((version + at / 4096 * 3 % 8) / 8); break;
    case FLAT: memset(chunk, version ? 1 + version / 8 % 2 : 0, length); break;
    }
    return length;
}

static void describe(const uint8_t *found, size_t from, size_t length, Pattern pattern, uint32_t version) {
    uint8_t chunk[CHUNK];
    compute(chunk, from, from + length, pattern, version);
    size_t first = 0;
    while (found[first] == chunk[first]) first++;
    size_t shown = length - first < 12 ? length - first : 12;
    fprintf(stderr, "from byte %zu, version %u should be", from + first, version);
    for (size_t i = first; i < first + shown; i++) fprintf(stderr, " %02x", chunk[i]);
    fprintf(stderr, ", but is");
    for (size_t i = first; i < first + shown; i++) fprintf(stderr, " %02x", found[i]);
    for (long other = version + 20; other >= 0; other--) {
        compute(chunk, from + first, from + first + shown, pattern, other);
        if (memcmp(chunk, found + first, shown)) continue;
        fprintf(stderr, ", as in version %ld", other);
        break;
    }
}

bool holds(const uint8_t *base, size_t from, size_t to, Pattern pattern, uint32_t version) {
    uint8_t expected[CHUNK], found[CHUNK];
    for (size_t length; from < to; from += length) {
        length = compute(expected, from, to, pattern, version);
        /* A wrong byte may put itself right before a second look. */
        memcpy(found, base + from, length);
        if (!memcmp(found, expected, length)) continue;
        describe(found, from, length, pattern, version);
        fprintf(stderr, "; byte 0 is at %p\n", base);
        return false;
    }
    return true;
}

void store(uint8_t *base, size_t from, size_t to, Pattern pattern, uint32_t version) {
    while (from < to) from += compute(base + from, from, to, pattern, version);
}

void store_changes(uint8_t *base, size_t from, size_t to, Pattern pattern, uint32_t old, uint32_t version) {
    uint8_t before[CHUNK], after[CHUNK];
    for (size_t length; from < to; from += length) {
        compute(before, from, to, pattern, old);
        length = compute(after, from, to, pattern, version);
        for (size_t i = 0; i < length; i++)
            if (before[i] != after[i]) base[from + i] = after[i];
    }
}

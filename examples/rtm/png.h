// Writes a PNG file of 256 colours, uncompressed.
#pragma once

#include <stdint.h>
#include <string.h>

#include "options.h"

static uint8_t *put_big_endian(uint8_t *to, uint32_t number) {
    for (int shift = 24; shift >= 0; shift -= 8) *to++ = number >> shift;
    return to;
}

static uint32_t extend_crc(uint32_t crc, const uint8_t *bytes, size_t count) {
    for (size_t i = 0; i < count; i++) {
        crc ^= bytes[i];
        for (int bit = 0; bit < 8; bit++) crc = crc & 1 ? crc >> 1 ^ 0xedb88320 : crc >> 1;
    }
    return crc;
}

static void write_chunk(FILE *file, const char *type, const uint8_t *bytes, size_t count) {
    uint8_t head[8], crc[4];
    memcpy(put_big_endian(head, count), type, 4);
    put_big_endian(crc, ~extend_crc(extend_crc(~0u, head + 4, 4), bytes, count));
    fwrite(head, 1, sizeof head, file);
    fwrite(bytes, 1, count, file);
    fwrite(crc, 1, sizeof crc, file);
}

// A zlib stream with one stored block for each row. A row starts with a zero, for "no filter".
static void write_rows(FILE *file, int width, int height, const uint8_t *pixels) {
    enum { ADLER_PRIME = 65521 };
    uint16_t length = 1 + width, inverse = ~length;
    uint8_t *stream = or_exit(malloc(2 + (size_t)height * (5 + length) + 4)), *end = stream;
    uint32_t sum = 1, sum_of_sums = 0;
    *end++ = 0x78;
    *end++ = 0x01;
    for (int y = 0; y < height; y++) {
        const uint8_t head[] = {y == height - 1, length, length >> 8, inverse, inverse >> 8, 0};
        memcpy(end, head, sizeof head);
        memcpy(end + sizeof head, pixels + (size_t)y * width, width);
        end += sizeof head + width;
        for (const uint8_t *byte = end - length; byte < end; byte++) {
            sum = (sum + *byte) % ADLER_PRIME;
            sum_of_sums = (sum_of_sums + sum) % ADLER_PRIME;
        }
    }
    end = put_big_endian(end, sum_of_sums << 16 | sum);
    write_chunk(file, "IDAT", stream, end - stream);
    free(stream);
}

// `palette` is 256 times red, green and blue. False, with errno set, if the file cannot be written.
static bool write_png(const char *path, int width, int height, const uint8_t *pixels, const uint8_t *palette) {
    FILE *file = fopen(path, "wb");
    if (!file) return false;
    uint8_t header[13] = {[8] = 8 /* bits */, [9] = 3 /* indexed colour */};
    put_big_endian(put_big_endian(header, width), height);
    fputs("\x89PNG\r\n\x1a\n", file);
    write_chunk(file, "IHDR", header, sizeof header);
    write_chunk(file, "PLTE", palette, 256 * 3);
    write_rows(file, width, height, pixels);
    write_chunk(file, "IEND", header, 0);
    bool written = !ferror(file);
    return fclose(file) == 0 && written;
}

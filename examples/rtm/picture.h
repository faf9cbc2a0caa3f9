// Turns the stacked image into a picture, and into a digest by which two runs can be compared.
#pragma once

#include <inttypes.h>

#include "png.h"
#include "survey.h"
#include "wave.h"

// FNV-1a over the sums.
static uint64_t digest_of(const int64_t *image, size_t cells) {
    uint64_t digest = 0xcbf29ce484222325;
    for (const uint8_t *byte = (const uint8_t *)image; byte < (const uint8_t *)(image + cells); byte++)
        digest = (digest ^ *byte) * 0x100000001b3;
    return digest;
}

// What the picture shows of a cell inside the sponge. The Laplacian takes away the smooth haze that
// cross-correlation leaves along the waves' paths, and the gain makes up for their fading with depth.
static double brightness(const Options *options, const int64_t *image, int x, int y) {
    const int64_t *cell = image + (size_t)(SPONGE + x) * options->depth + SPONGE + y;
    double laplacian = cell[-1] + cell[1] + cell[-options->depth] + cell[options->depth] - 4 * *cell;
    return laplacian * y * y;
}

// From blue, through paper white, to red.
static void fill_palette(uint8_t *palette) {
    static const float blue[] = {16, 52, 120}, paper[] = {250, 248, 242}, red[] = {165, 24, 24};
    for (int index = 0; index < 256; index++) {
        const float *end = index < 128 ? blue : red;
        for (int c = 0; c < 3; c++) *palette++ = paper[c] + (end[c] - paper[c]) * fabsf(index / 127.5f - 1);
    }
}

static bool draw(const Options *options, const int64_t *image) {
    int width = options->width - 2 * SPONGE, height = options->depth - 2 * SPONGE;
    double power = 0;
    for (int y = 0; y < height; y++)
        for (int x = 0; x < width; x++) power += pow(brightness(options, image, x, y), 2) / width / height;
    double full = 4 * sqrt(power) + 1;

    uint8_t *pixels = or_exit(malloc((size_t)width * height)), palette[256 * 3];
    for (int y = 0; y < height; y++)
        for (int x = 0; x < width; x++)
            pixels[(size_t)y * width + x] = 127.5 * (1 + fmax(-1, fmin(1, brightness(options, image, x, y) / full)));
    fill_palette(palette);
    bool written = write_png(options->picture, width, height, pixels, palette);
    free(pixels);
    return written;
}

// Writes the picture and prints the digest. False, after a message, if the picture cannot be written.
static bool deliver(const Survey *survey) {
    const Options *options = &survey->options;
    int64_t *image = copy_image(survey);
    bool drawn = draw(options, image);
    if (!drawn) perror(options->picture);
    printf("image %016" PRIx64 "\n", digest_of(image, (size_t)options->width * options->depth));
    fflush(stdout);
    free(image);
    return drawn;
}

// The physics: a layered earth, and acoustic waves in it, to 8th order in space and 2nd in time.
//
// A grid is stored column by column. Every cell is computed by the same operations whoever computes
// it, so the result does not depend on how the columns are dealt out.
#pragma once

#include <math.h>

#include "options.h"

enum {
    REACH = 4,    // cells that the stencil reads on each side
    SPONGE = 24,  // cells that absorb waves along each edge
    SURFACE = SPONGE + 2,
};

static const float CELL_M = 10, STEP_S = 1.4e-3f, PEAK_HZ = 16, WATER_M_S = 1500, ROCK_M_S = 3400;

// Long enough for an echo from the bottom to come back at an angle.
static int steps_of(const Options *options) { return 6.5f * (options->depth - SPONGE); }

static float hill(float x, float centre, float width) { return expf(-(x - centre) * (x - centre) / (width * width)); }

// The speed of sound at x and z, which both run from 0 to 1: a sea floor over a dome, a fault and a
// basin. Each interface is spread over a depth of about `blur`.
static float speed_at(float x, float z, float blur) {
    float dome = hill(x, 0.36f, 0.15f), fault = 0.5f + 0.5f * tanhf((x - 0.62f - 0.12f * z) / blur);
    const float interfaces[] = {
        0.20f + 0.02f * sinf(7 * x),
        0.35f - 0.06f * dome + 0.04f * x,
        0.50f - 0.13f * dome + 0.05f * fault,
        0.64f - 0.16f * dome + 0.05f * fault,
        0.74f - 0.09f * dome + 0.05f * fault + 0.05f * hill(x, 0.82f, 0.08f),
        0.93f - 0.06f * x,
    };
    enum { COUNT = sizeof interfaces / sizeof *interfaces };
    float speed = WATER_M_S;
    for (int i = 0; i < COUNT; i++)
        speed += (ROCK_M_S - WATER_M_S) / COUNT * (0.5f + 0.5f * tanhf((z - interfaces[i]) / blur));
    return speed;
}

// One column of the wave equation's coefficient, with interfaces spread over `blur` cells.
static void fill_stiffness(const Options *options, int x, float blur, float *column) {
    float inside = options->depth - 2 * SPONGE;
    for (int z = 0; z < options->depth; z++) {
        float courant = speed_at((float)x / options->width, (z - SPONGE) / inside, blur / inside) * STEP_S / CELL_M;
        column[z] = courant * courant;
    }
}

static float depth_in_sponge(int cell, int cells) {
    return fmaxf(0, fmaxf(SPONGE - cell, cell - (cells - 1 - SPONGE))) / SPONGE;
}

// One column of the share of a wave that is left after a step.
static void fill_damping(const Options *options, int x, float *column) {
    float across = depth_in_sponge(x, options->width);
    for (int z = 0; z < options->depth; z++) {
        float down = depth_in_sponge(z, options->depth);
        column[z] = expf(-0.09f * (across * across + down * down));
    }
}

// The source's pressure at a step.
static float ricker(int step) {
    float phase = (float)M_PI * PEAK_HZ * (step * STEP_S - 1.2f / PEAK_HZ);
    return (1 - 2 * phase * phase) * expf(-phase * phase);
}

// Turns `columns` columns of `other` from the step before `now` into the step after it. Reads REACH
// columns of `now` beyond them on each side.
static void advance(int columns, long depth, const float *restrict stiffness, const float *restrict damping,
                    const float *restrict now, float *restrict other) {
    const float silence = 1e-15f;  // Far ahead of a wave, values would turn denormal, which is slow.
    for (long top = 0; top < columns * depth; top += depth) {
        for (long i = top + REACH; i < top + depth - REACH; i++) {
#define RING(n) (now[i - n] + now[i + n] + (now[i - n * depth] + now[i + n * depth]))
            float laplacian = -205.f / 36 * now[i] + 8.f / 5 * RING(1) - 1.f / 5 * RING(2) + 8.f / 315 * RING(3) -
                              1.f / 560 * RING(4);
#undef RING
            float next = damping[i] * (2 * now[i] - damping[i] * other[i] + stiffness[i] * laplacian);
            other[i] = fabsf(next) < silence ? 0 : next;
        }
    }
}

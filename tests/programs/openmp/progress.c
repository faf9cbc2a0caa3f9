/* Thread 1 counts its progress with floating-point updates, singly and in runs, and thread 0 reads all that they count. */
#include "common.h"

enum { ROUNDS = 100, WORDS = 1 << 15, PAGE = 4096 };

static _Alignas(PAGE) long data[WORDS];
static _Alignas(PAGE) double progress;

static void write_in(int parts, long round) {
    for (int part = 0; part < parts; part++) {
        for (int i = part * WORDS / parts; i < (part + 1) * WORDS / parts; i += parts) data[i] = round;
#pragma omp atomic seq_cst
        progress += 1.0 / parts;
    }
}

int main(void) {
#pragma omp parallel num_threads(2)
    for (long round = 1; round <= ROUNDS; round++) {
        int parts = round % 2 ? 1 : 64;
        if (omp_get_thread_num() == 1) write_in(parts, round), usleep(2000);
        else {
            for (double seen = 0; seen < round;) {
#pragma omp atomic read seq_cst
                seen = progress;
            }
            for (int i = WORDS - parts; i >= 0; i -= parts) CHECK(data[i] == round);
        }
#pragma omp barrier
    }
}

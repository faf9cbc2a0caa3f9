/* Blocks of OpenMP's allocators pass between threads, whatever their traits. */
#include "common.h"

#include <stdint.h>

static omp_allocator_handle_t with(omp_alloctrait_key_t key, uintptr_t value, omp_alloctrait_value_t fallback) {
    omp_alloctrait_t traits[] = {{key, value}, {omp_atk_fallback, fallback}};
    return omp_init_allocator(omp_default_mem_space, 2, traits);
}

int main(void) {
    omp_allocator_handle_t allocators[] = {
        with(omp_atk_pinned, omp_atv_true, omp_atv_default_mem_fb), with(omp_atk_partition, omp_atv_nearest, omp_atv_default_mem_fb),
        with(omp_atk_alignment, 512, omp_atv_null_fb), with(omp_atk_pool_size, 5000, omp_atv_default_mem_fb)};
    static int *blocks[3];
    for (int kind = 0; kind < 4; kind++) {
        int sum = 0;
#pragma omp parallel num_threads(3) reduction(+ : sum)
        {
            int me = omp_get_thread_num(), next = (me + 1) % 3;
            blocks[me] = omp_calloc(1000, sizeof(int), allocators[kind]);
            CHECK(kind != 2 || (uintptr_t)blocks[me] % 512 == 0);
            blocks[me][999] += me + 1;
#pragma omp barrier
            int *moved = omp_realloc(blocks[next], 8000, allocators[kind], allocators[kind]);
            sum += moved[999];
            omp_free(moved, omp_null_allocator);
        }
        CHECK(sum == 6);
        omp_destroy_allocator(allocators[kind]);
    }

    omp_allocator_handle_t pool = with(omp_atk_pool_size, 10000, omp_atv_null_fb);
    for (int round = 0; round < 2; round++) {
        int granted = 0;
#pragma omp parallel num_threads(3) reduction(+ : granted)
        {
            void *block = omp_alloc(4000, pool);
            granted += block != NULL;
#pragma omp barrier
            omp_free(block, pool);
        }
        printf("%d\n", granted);
    }
}

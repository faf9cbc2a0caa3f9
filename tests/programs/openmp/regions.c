/* Regions of changing sizes, nested ones, those of several threads at once, and what the omp_ calls say of them. */
#include "common.h"

#include <pthread.h>

static long places[MOST_THREADS];

static long describe(void) {
    long facts[] = {omp_get_thread_num(), omp_get_num_threads(), omp_in_parallel(),   omp_get_level(),
                    omp_get_active_level(), omp_get_max_threads(), omp_get_dynamic(), omp_get_team_num()};
    unsigned long digest = 0;
    for (unsigned i = 0; i < sizeof facts / sizeof *facts; i++) digest = 67 * digest + facts[i];
    for (int level = -1; level <= omp_get_level() + 1; level++)
        digest = 67 * (67 * digest + omp_get_ancestor_thread_num(level)) + omp_get_team_size(level);
    return digest;
}

static void sizes(void) {
    const int sizes[] = {2, 1, 5, 3, 5, 7, 2, 2, 7};
    for (unsigned i = 0; i < sizeof sizes / sizeof *sizes; i++) {
        long on_stack[MOST_THREADS] = {0};
#pragma omp parallel num_threads(sizes[i]) firstprivate(i)
        {
            int me = omp_get_thread_num();
            on_stack[me] = describe() + i;
#pragma omp barrier
            places[me] = on_stack[(me + 1) % omp_get_num_threads()];
        }
        report("sized", places, MOST_THREADS);
    }
#pragma omp parallel if (places[0])
    places[omp_get_thread_num()] = describe();
    report("if", places, MOST_THREADS);
}

/* Each inner team works on its leader's stack. */
static void nested(void) {
#pragma omp parallel num_threads(3)
    {
        int outer = omp_get_thread_num();
        long inner[4] = {0};
        omp_set_num_threads(2 + outer % 2);
#pragma omp parallel num_threads(1)
#pragma omp parallel
        {
            inner[omp_get_thread_num()] = describe();
#pragma omp for schedule(dynamic)
            for (int i = 0; i < 8; i++) places[32 + 8 * outer + i] += i;
        }
        memcpy(&places[4 * outer], inner, sizeof inner);
    }
    report("nested", places, MOST_THREADS);
}

static void *lead_a_team(void *part) {
#pragma omp parallel num_threads(3)
    ((long *)part)[omp_get_thread_num()] = describe();
    return NULL;
}

static void allocators(void) {
    omp_alloctrait_t aligned = {omp_atk_alignment, 1 << 16};
    omp_set_default_allocator(omp_init_allocator(omp_default_mem_space, 1, &aligned));
#pragma omp parallel
    {
        CHECK((long)omp_alloc(8, omp_null_allocator) % aligned.value == 0);
        omp_set_default_allocator(omp_default_mem_alloc);
    }
    CHECK(omp_get_default_allocator() != omp_default_mem_alloc);
}

int main(void) {
    printf("outside: %lx\n", describe());
    sizes();
    allocators();
    nested();
    omp_set_max_active_levels(2);
    nested();
    nested();

#pragma omp teams num_teams(3) thread_limit(2)
#pragma omp parallel
    places[4 * omp_get_team_num() + omp_get_thread_num()] = describe() + omp_get_num_teams();
    report("teams", places, MOST_THREADS);

    pthread_t leaders[2];
    for (int i = 0; i < 2; i++) CHECK(!pthread_create(&leaders[i], NULL, lead_a_team, &places[4 * i]));
    for (int i = 0; i < 2; i++) CHECK(!pthread_join(leaders[i], NULL));
    report("threads", places, MOST_THREADS);
    return 0;
}

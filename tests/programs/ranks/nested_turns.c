/* Rank 0 holds a nestable lock until the file "finish" exists. Then all count under it. */
#include "check.h"
#include <omp.h>

static void count(void) {
    struct { omp_nest_lock_t lock; long stacked; } *image = region("image", sizeof *image);
    if (rank == 0) {
        omp_init_nest_lock(&image->lock);
        omp_set_nest_lock(&image->lock);
        fputs("held\n", stderr);
        while (access("finish", F_OK)) usleep(1000);
        omp_unset_nest_lock(&image->lock);
    }
    BARRIER();
    for (int shot = 0; shot < 20; shot++) {
        omp_set_nest_lock(&image->lock);
        image->stacked++;
        omp_unset_nest_lock(&image->lock);
    }
    BARRIER();
    EQUAL(image->stacked, 20 * ranks);
}

MAIN(CASE(count))

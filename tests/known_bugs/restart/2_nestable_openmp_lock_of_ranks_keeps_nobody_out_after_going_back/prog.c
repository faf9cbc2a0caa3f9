#include <lockclock.h>
#include <omp.h>
#include <stdio.h>
#include <unistd.h>

enum { SHOTS = 500 };

int main(void) {
    struct { omp_nest_lock_t lock; long stacked; } *image = lockclock_region("image", sizeof *image);
    if (lockclock_rank() == 0) omp_init_nest_lock(&image->lock);
    lockclock_barrier();
    for (int shot = 0; shot < SHOTS; shot++) {
        omp_set_nest_lock(&image->lock);
        long before = image->stacked;
        usleep(4000);
        image->stacked = before + 1;
        omp_unset_nest_lock(&image->lock);
    }
    lockclock_barrier();
    long all = SHOTS * lockclock_ranks();
    if (lockclock_rank() == 0) printf("%s %ld of %ld shots are stacked\n", image->stacked == all ? "RIGHT" : "WRONG", image->stacked, all);
}

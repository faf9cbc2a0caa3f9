// Each rank makes 50 atomic updates of an object that no instruction can change. The control's objects are of 8 bytes.
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>

int lockclock_barrier(void);
void *lockclock_region(const char *, size_t);

struct totals { long count, sum, squares; };

int main(int argc, char **argv) {
    struct { _Atomic struct totals totals; long double wide; atomic_long count; double narrow; } *shared = lockclock_region("shared", sizeof *shared);
    lockclock_barrier();
    for (int i = 0; i < 50; i++) {
        if (argc > 2 && !strcmp(argv[1], "struct")) {
            shared->count++;
        } else if (argc > 2) {
#pragma omp atomic
            shared->narrow += 1;
        } else if (!strcmp(argv[1], "struct")) {
            struct totals old = shared->totals;
            while (!atomic_compare_exchange_weak(&shared->totals, &old, ((struct totals){old.count + 1, old.sum + i, old.squares + i * i}))) {}
        } else {
#pragma omp atomic
            shared->wide += 1;
        }
    }
    lockclock_barrier();
    struct totals totals = shared->totals;
    long count = totals.count + shared->wide + shared->count + shared->narrow;
    if (count != 150) printf("%ld of 150\n", count);
    else puts("right");
}

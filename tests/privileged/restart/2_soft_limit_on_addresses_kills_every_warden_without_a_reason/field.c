/* Three threads fill a field of 600 MB. */
#include "gate.h"

enum { THREADS = 3, BYTES = 200 << 20 };

static void *fill(void *slab) { return memset(slab, 7, BYTES); }

int main(void) {
    char *field = malloc(THREADS * BYTES);
    pthread_t threads[THREADS];
    if (!field) return 3;
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, fill, field + i * BYTES);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    gate("end");
    printf("%d\n", field[0] + field[BYTES] + field[2 * BYTES]);
}

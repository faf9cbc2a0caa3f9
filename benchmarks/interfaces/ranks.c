// Ranks take shots from a queue under a mutex, and stack each under the locks of its strips.
#include "kirchhoff.h"
#include <lockclock.h>
#include <pthread.h>

enum { STRIP = 64 };

int main(int argc, char **argv) {
    if (argc != 4) return 2;
    long shots = atol(argv[1]), width = atol(argv[2]);
    struct { pthread_mutex_t lock; long next; } *queue = lockclock_region("queue", sizeof *queue);
    pthread_mutex_t *locks = lockclock_region("locks", (width / STRIP + 1) * sizeof *locks);
    int32_t *image = lockclock_region("image", width * DEPTH * sizeof *image);
    static int32_t gather[GATHER], part[APERTURE * DEPTH];
    for (;;) {
        pthread_mutex_lock(&queue->lock);
        long shot = queue->next++, first = first_column(shot, width);
        pthread_mutex_unlock(&queue->lock);
        if (shot >= shots) break;
        record(gather, shot);
        migrate(gather, part);
        for (long x = first; x < first + APERTURE;) {
            long strip = x / STRIP;
            pthread_mutex_lock(&locks[strip]);
            for (; x < first + APERTURE && x / STRIP == strip; x++)
                for (long z = 0; z < DEPTH; z++) image[x * DEPTH + z] += part[(x - first) * DEPTH + z];
            pthread_mutex_unlock(&locks[strip]);
        }
    }
    lockclock_barrier();
    if (lockclock_rank() == 0) print_digest(image, width);
}

/* Rank 1 raises a count within a section, and takes a second lock. The job is ended before either is unlocked.
 *
 * prog trigger | control | resumed */
#include <lockclock.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static struct {
    pthread_mutex_t outer, inner;
    pthread_rwlock_t table;
    atomic_long count;
    long entries;
} *all;

int main(int argc, char **argv) {
    all = lockclock_region("all", sizeof *all);
    if (!strcmp(argv[1], "resumed")) {
        pthread_mutex_lock(&all->outer);
        printf("%s count %ld, entries %ld\n", all->count == all->entries ? "RIGHT" : "WRONG", all->count, all->entries);
        return pthread_mutex_unlock(&all->outer);
    }
    if (lockclock_rank() == 1) {
        pthread_mutex_lock(&all->outer);
        all->count++;
        strcmp(argv[1], "control") ? pthread_rwlock_wrlock(&all->table) : pthread_mutex_lock(&all->inner);
        all->entries++;
        fclose(fopen("held.cue", "w"));
    }
    for (;;) pause();
}

/* Rank 1 sets a table up by pthread_once within a section, and is killed before its next call. Rank 0 then does the same work.
 *
 * prog trigger | control | resumed */
#include <lockclock.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static struct {
    pthread_mutex_t lock;
    pthread_once_t once;
    long runs, entries;
} *all;

static void set_up(void) { all->runs++; }

int main(int argc, char **argv) {
    lockclock_handles_deaths();
    all = lockclock_region("all", sizeof *all);
    int dies = lockclock_rank() == 1;
    if (dies && !strcmp(argv[1], "resumed")) return 0;
    if (dies && !strcmp(argv[1], "control")) pthread_once(&all->once, set_up);
    if (!dies) lockclock_barrier();
    pthread_mutex_lock(&all->lock);
    pthread_once(&all->once, set_up);
    all->entries++;
    if (dies) raise(SIGKILL);
    printf("%s runs %ld, entries %ld\n", all->runs == 1 && all->entries == 1 ? "RIGHT" : "WRONG", all->runs, all->entries);
    return pthread_mutex_unlock(&all->lock);
}

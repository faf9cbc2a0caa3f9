/* Rank 1 runs an initialiser under one mutex, and begins a transfer under a second. It logs that under a third, and the job is ended.
 *
 * prog trigger | control | resumed */
#include "common.h"

static struct {
    pthread_mutex_t task, accounts, log;
    pthread_once_t once;
    long table, from, to, lines;
} *all;

static void make_table(void) { all->table = 1; }

int main(int argc, char **argv) {
    all = lockclock_region("all", sizeof *all);
    if (lockclock_rank() != 1) return 0;
    if (!strcmp(argv[1], "resumed")) {
        LOCK(&all->accounts);
        ANSWER(all->from + all->to == 0, "from %ld, to %ld", all->from, all->to);
        return UNLOCK(&all->accounts);
    }
    if (IS_CONTROL) pthread_once(&all->once, make_table);
    LOCK(&all->task);
    pthread_once(&all->once, make_table);
    LOCK(&all->accounts);
    all->from -= 100;
    LOCK(&all->log), all->lines++, UNLOCK(&all->log);
    cue("held"), await("never");
    all->to += 100;
    UNLOCK(&all->accounts), UNLOCK(&all->task);
}

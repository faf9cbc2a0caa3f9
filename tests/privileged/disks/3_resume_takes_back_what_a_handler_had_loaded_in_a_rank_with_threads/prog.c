/* Rank 1 raises a count within a section that never ends. Rank 0 loads the count, stores a copy, and exits.
 *
 * prog trigger | control | resumed */
#include <lockclock.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static struct {
    pthread_mutex_t lock;
    atomic_long count;
    long copy;
} *all;
static atomic_long seen;

static void load(int unused) { seen = all->count; }
static void *idle(void *unused) { for (;;) pause(); }

int main(int argc, char **argv) {
    all = lockclock_region("all", sizeof *all);
    if (!strcmp(argv[1], "resumed")) {
        printf("%s count %ld, copy %ld\n", all->count >= all->copy ? "RIGHT" : "WRONG", all->count, all->copy);
    } else if (lockclock_rank() == 1) {
        pthread_mutex_lock(&all->lock);
        all->count++;
        fclose(fopen("raised.cue", "w"));
        int other = 0;
        while (access("copied.cue", F_OK)) usleep(1000);
        fscanf(fopen("pid", "r"), "%d", &other);
        while (!kill(other, 0)) usleep(1000);
        fclose(fopen("held.cue", "w"));
        for (;;) pause();
    } else {
        while (access("raised.cue", F_OK)) usleep(1000);
        signal(SIGALRM, load);
        pthread_t thread;
        if (strcmp(argv[1], "control")) pthread_create(&thread, NULL, idle, NULL);
        raise(SIGALRM);
        all->copy = seen;
        FILE *pid = fopen("pid", "w");
        fprintf(pid, "%d", getpid()), fclose(pid), fclose(fopen("copied.cue", "w"));
    }
}

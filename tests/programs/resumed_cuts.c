/* Rank 1 raises a count within a section, and something else then happens that the story names. It prints its process's number where the
 * job is to be ended. A job that resumes prints the count and what has followed from it, and then takes that section's lock.
 *
 * If it is `repaired` it sets that lock up anew first. If it is `raised` it then gives the counts the values that story `open` had left.
 * Archives of tests/stored have this region, so its layout must stay.
 *
 * resumed_cuts STORY | resumed | repaired | raised */
#include <lockclock.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { ORDER = __ATOMIC_SEQ_CST };
struct large { long count, rest[3]; };
struct huge { char bytes[1 << 16]; };
static struct {
    pthread_mutex_t lock, inner, other;
    pthread_rwlock_t table;
    pthread_once_t once;
    sem_t posts;
    long earlier, copy;
    long double sum;
    struct large large;
    struct huge huge;
} *all;
static const char *story;
static long seen;

static int is(const char *name) { return !strcmp(story, name); }
static void cue(const char *name) { fclose(fopen(name, "w")); }
static void await(const char *name) { while (access(name, F_OK)) usleep(1000); }
static void set(void) { all->large.count = 1; }
static void load(int unused) { seen = __atomic_load_n(&all->large.count, ORDER); }
static void save(long copy) { pthread_mutex_lock(&all->inner), all->copy = copy, pthread_mutex_unlock(&all->inner); }

static void *idle(void *unused) { for (;;) pause(); }

static void *stand_by(void *unused) {
    pthread_mutex_lock(&all->other), cue("ready"), await("loaded"), pthread_mutex_unlock(&all->other);
    return NULL;
}

static void hold(void) {
    static struct huge huge = {{1}};
    if (is("awaited")) await("ready");
    pthread_mutex_lock(&all->lock);
    if (is("nested")) pthread_mutex_lock(&all->other);
    if (is("summed")) story = "libgomp";
    if (!is("once") && !is("libgomp")) __atomic_store_n(&all->earlier, 1, ORDER);
    if (is("plain")) set();
    if (is("once") || is("awaited")) pthread_once(&all->once, set);
    else if (!is("libgomp")) __atomic_fetch_add(&all->large.count, 1, ORDER);
    if (is("libgomp")) {
#pragma omp atomic
        all->sum += 1;
    }
    if (is("huge")) __atomic_store(&all->huge, &huge, ORDER);
    if (is("inner") || is("once")) save(1);
    if (is("tables")) pthread_rwlock_rdlock(&all->table), pthread_rwlock_unlock(&all->table), pthread_rwlock_wrlock(&all->table), pthread_rwlock_unlock(&all->table);
    if (is("tables") || is("written")) pthread_rwlock_wrlock(&all->table), all->copy = 1;
    if (is("written")) pthread_rwlock_unlock(&all->table);
    if (is("posted")) sem_post(&all->posts);
    cue("held");
    if (is("awaited")) save(1);
    if (is("barrier")) lockclock_barrier();
    await("done");
    dprintf(1, "%d\n", getpid());
}

static void follow(void) {
    pthread_t thread;
    struct large large;
    if (is("awaited")) pthread_mutex_lock(&all->inner), cue("ready");
    await("held");
    if (is("awaited")) pthread_once(&all->once, set), pthread_mutex_unlock(&all->inner);
    if (is("loaded") || is("nested")) load(0);
    if (is("beside")) pthread_create(&thread, NULL, idle, NULL);
    if (is("handler") || is("beside") || is("unsaved")) signal(SIGUSR1, load), raise(SIGUSR1);
    if (is("thread")) pthread_create(&thread, NULL, stand_by, NULL), await("ready"), load(0), cue("loaded"), pthread_join(thread, NULL);
    if (is("large")) __atomic_load(&all->large, &large, ORDER), seen = large.count;
    if (is("posted")) sem_wait(&all->posts), seen = all->large.count;
    if (is("barrier")) lockclock_barrier(), seen = all->large.count;
    if (is("added") || is("open")) pthread_mutex_lock(&all->other), __atomic_fetch_add(&all->large.count, 1, ORDER);
    if (is("summed")) {
#pragma omp atomic capture
        seen = all->sum += 1;
    }
    if (is("added")) pthread_mutex_unlock(&all->other);
    if (seen && !is("unsaved")) save(seen);
    cue("done");
}

int main(int argc, char **argv) {
    story = argv[1];
    all = lockclock_region("all", sizeof *all);
    if (!is("resumed") && !is("repaired") && !is("raised")) {
        lockclock_rank() ? hold() : follow();
        for (;;) pause();
    }
    if (lockclock_rank()) return 0;
    pthread_mutex_lock(&all->inner), load(0);
    dprintf(1, "%ld %ld %ld\n", __atomic_load_n(&all->earlier, ORDER), seen, all->copy);
    pthread_mutex_unlock(&all->inner);
    if (is("repaired")) pthread_mutex_init(&all->lock, NULL);
    pthread_mutex_lock(&all->lock), dprintf(1, "locked\n"), pthread_mutex_unlock(&all->lock);
    if (is("raised")) __atomic_store_n(&all->earlier, 1, ORDER), __atomic_store_n(&all->large.count, 2, ORDER);
}

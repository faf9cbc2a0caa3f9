/* Within a section one worker sets a flag, and then waits for another that needs the flag first, and the entry that was stored before it.
 * They are threads, or with -DRANKS ranks. Prints each flag's entry as the other has found it.
 *
 * awaited_changes word|large|once crossed|lock|barrier|pipe|ends
 * With `ends` the first then stores a 2 for itself, and never unlocks. */
#include <fcntl.h>
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

struct large { long words[3]; };
static struct all {
    struct side { pthread_mutex_t lock; pthread_once_t once; struct large flag; long entry, found; } sides[2];
    pthread_barrier_t barrier;
} *all;
static char **words;

static int is(const char *word) { return !strcmp(words[1], word) || !strcmp(words[2], word); }
static void cue(const char *name) { fclose(fopen(name, "w")); }
static void await(const char *name) { while (access(name, F_OK)) usleep(1000); }
static void nothing(void) {}
static __thread struct side *own;
static void fill(void) { own->flag.words[0] = 1; }

static void set(void) {
    own->entry = 1;
    if (is("word")) __atomic_fetch_add(own->flag.words, 1, __ATOMIC_RELEASE);
    if (is("large")) __atomic_store(&own->flag, &(struct large){{1}}, __ATOMIC_RELEASE);
    if (is("once")) pthread_once(&own->once, fill);
}

static long look(struct side *side) {
    struct large flag;
    if (is("word")) flag.words[0] = __atomic_load_n(side->flag.words, __ATOMIC_ACQUIRE);
    if (is("large")) __atomic_load(&side->flag, &flag, __ATOMIC_ACQUIRE);
    if (is("once")) pthread_once(&side->once, nothing), flag = side->flag;
    return flag.words[0] ? side->entry : -1;
}

static void *work(void *given) {
    long me = (long)given;
    struct side *other = &all->sides[!me];
    own = &all->sides[me];
    pthread_mutex_lock(&own->lock);
    if (!me || is("crossed")) set();
    cue(me ? "second" : "first"), await(me ? "first" : "second");
    if (me || is("crossed")) own->found = look(other);
    if (is("lock") && !me) pthread_mutex_lock(&other->lock), pthread_mutex_unlock(&other->lock);
    if (is("barrier")) pthread_barrier_wait(&all->barrier);
    if (is("pipe")) close(open("pipe", me ? O_WRONLY : O_RDONLY));
    if (is("ends") && me) cue("looked");
    if (is("ends") && !me) return await("looked"), own->found = 2, NULL;
    pthread_mutex_unlock(&own->lock);
    return NULL;
}

static void set_up(void) {
    pthread_barrier_init(&all->barrier, NULL, 2);
    unlink("first"), unlink("second"), unlink("looked"), mkfifo("pipe", 0600);
}

int main(int argc, char **argv) {
    words = argv;
    lockclock_handles_deaths();
#ifdef RANKS
    all = lockclock_region("all", sizeof *all);
    if (!lockclock_rank()) set_up();
    lockclock_barrier();
    if (lockclock_rank()) work((void *)(lockclock_rank() - 1L));
    if (lockclock_rank()) return 0;
    lockclock_barrier();
#else
    pthread_t threads[2];
    all = calloc(1, sizeof *all), set_up();
    for (long i = 0; i < 2; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (int i = 0; i < 2; i++) pthread_join(threads[i], NULL);
#endif
    printf("%ld %ld\n", all->sides[1].found, all->sides[0].found);
}

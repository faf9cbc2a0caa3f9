/* Ranks with an atomic or an initialiser within a section. Rank 1 prints its process's number where it is to be killed, and the others
 * then take its lock. With `cut`, rank 0 first waits for the change and goes on from it.
 *
 * cut_sections word|large|once within|beside|inner|waits|after|exits|robust|nested|deepens|resumed|anew [cut] [early] */
#include <errno.h>
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

struct large { long length, rest[3]; };
static struct { pthread_mutex_t lock, other; pthread_cond_t never; pthread_once_t once; long pick; struct large size; } *list;
static char **words;

static int is(const char *word) {
    for (char **given = words + 1; *given; given++)
        if (!strcmp(*given, word)) return 1;
    return 0;
}

static void cue(const char *name) { fclose(fopen(name, "w")); }
static void await(const char *name) { while (access(name, F_OK)) usleep(1000); }
static void lengthen(void) { list->size.length = 1; }

static void use(void) {
    struct large size;
    await("changed");
    if (is("word")) size.length = __atomic_load_n(&list->size.length, __ATOMIC_RELAXED);
    if (is("large")) __atomic_load(&list->size, &size, __ATOMIC_SEQ_CST);
    if (is("once")) pthread_once(&list->once, abort), size = list->size;
    if (size.length != 1) abort();
    cue("used");
}

static void hold(void) {
    pthread_mutexattr_t robust;
    pthread_mutexattr_init(&robust);
    pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
    if (is("robust")) pthread_mutex_init(&list->lock, &robust), lockclock_barrier();
    if (is("inner")) pthread_mutex_lock(&list->other);
    pthread_mutex_lock(&list->lock);
    if (is("word")) __atomic_fetch_add(&list->size.length, 1, __ATOMIC_RELAXED);
    if (is("large")) __atomic_store(&list->size, &(struct large){.length = 1}, __ATOMIC_SEQ_CST);
    if (is("once")) pthread_once(&list->once, lengthen);
    if (is("cut")) cue("changed"), await("used");
    if (is("nested")) pthread_mutex_lock(&list->other);
    if (!is("early")) list->pick = 1;
    if (is("deepens")) pthread_mutex_lock(&list->other), list->size.rest[0] = 1;
    if (is("beside")) pthread_mutex_lock(&list->other), pthread_mutex_unlock(&list->other);
    if (is("inner") || is("after")) pthread_mutex_unlock(&list->lock);
    if (is("waits")) pthread_cond_timedwait(&list->never, &list->lock, &(struct timespec){0}), list->pick = 2;
    cue("held");
    if (is("exits") || is("robust") || is("nested") || is("deepens")) exit(0);
    printf("%d\n", getpid());
    fflush(stdout);
    for (;;) pause();
}

int main(int argc, char **argv) {
    words = argv;
    list = lockclock_region("list", sizeof *list);
    lockclock_handles_deaths();
    if (is("anew")) {
        if (lockclock_rank() == 0) pthread_mutex_init(&list->lock, NULL);
        lockclock_barrier();
    } else if (!is("resumed")) {
        if (lockclock_rank() == 1) hold();
        if (is("robust")) lockclock_barrier();
        if (lockclock_rank() == 0 && is("cut")) use();
        await("held");
    }
    if (is("exits") || is("nested") || is("deepens")) {
        lockclock_barrier();
        dprintf(1, "found %ld %ld\n", list->size.length, list->pick);
        if (!list->size.length) return pthread_mutex_lock(&list->lock) || pthread_mutex_unlock(&list->lock);
        return pthread_mutex_trylock(&list->lock) != EBUSY || (is("nested") && pthread_mutex_trylock(&list->other) != EBUSY);
    }
    if (pthread_mutex_lock(&list->lock) == EOWNERDEAD && !pthread_mutex_consistent(&list->lock)) dprintf(1, "repaired\n");
    dprintf(1, "found %ld %ld\n", list->size.length, list->pick);
    pthread_mutex_unlock(&list->lock);
}

/* Ranks with an atomic or an initialiser within a section. Rank 1 prints its process's number where it is to be killed, and the others
 * then take its lock.
 *
 * cut_sections word|large|once within|beside|inner|waits|after|exits */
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

static int is(const char *word) { return !strcmp(words[1], word) || !strcmp(words[2], word); }
static void lengthen(void) { list->size.length = 1; }

static void hold(void) {
    if (is("inner")) pthread_mutex_lock(&list->other);
    pthread_mutex_lock(&list->lock);
    if (is("word")) __atomic_fetch_add(&list->size.length, 1, __ATOMIC_RELAXED);
    if (is("large")) __atomic_store(&list->size, &(struct large){.length = 1}, __ATOMIC_SEQ_CST);
    if (is("once")) pthread_once(&list->once, lengthen);
    list->pick = 1;
    if (is("beside")) pthread_mutex_lock(&list->other), pthread_mutex_unlock(&list->other);
    if (is("inner") || is("after")) pthread_mutex_unlock(&list->lock);
    if (is("waits")) pthread_cond_timedwait(&list->never, &list->lock, &(struct timespec){0}), list->pick = 2;
    fclose(fopen("held", "w"));
    if (is("exits")) exit(0);
    printf("%d\n", getpid());
    fflush(stdout);
    for (;;) pause();
}

int main(int argc, char **argv) {
    words = argv;
    list = lockclock_region("list", sizeof *list);
    lockclock_handles_deaths();
    if (!is("resumed")) {
        if (lockclock_rank() == 1) hold();
        while (access("held", F_OK)) usleep(1000);
    }
    if (is("exits")) {
        lockclock_barrier();
        return pthread_mutex_trylock(&list->lock) != EBUSY;
    }
    pthread_mutex_lock(&list->lock);
    dprintf(1, "found %ld %ld\n", list->size.length, list->pick);
    pthread_mutex_unlock(&list->lock);
}

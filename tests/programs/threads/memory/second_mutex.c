// A word is written under one mutex and announced through another. `main` then reads it, or stores its first value again.
// With `nested`, the first mutex is still held at the announcement, as that of a connection to SQLite is.
#include "staging.h"

MUTEX(table);
MUTEX(list);
MUTEX(other);
static volatile long *word;
static long listed, is_nested;

static void *produce(void *unused) {
    pthread_mutex_lock(&table);
    *word = 42;
    if (!is_nested) pthread_mutex_unlock(&table);
    LOCKED(list, listed = 1);
    await("done");
    if (is_nested) pthread_mutex_unlock(&table);
    return unused;
}

int main(int count, char **arguments) {
    is_nested = !strcmp(arguments[1], "nested");
    word = apart(sizeof *word);
    *word = 7;
    pthread_t producer = spawn(produce);
    for (long seen = 0; !seen; compute(2)) LOCKED(list, seen = listed);
    if (!strcmp(arguments[1], "store")) LOCKED(other, *word = 7);
    else printf("%ld\n", *word);
    cue("done");
    pthread_join(producer, NULL);
    LOCKED(other, printf("%ld\n", *word));
}

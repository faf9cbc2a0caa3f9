/* One unlock forgets one byte that was written before, to show that atlas.c notices. */
#include <pthread.h>
#include <stddef.h>
#include <string.h>

int __real_pthread_mutex_unlock(pthread_mutex_t *mutex);
void *__real_lockclock_region(const char *name, size_t bytes);

static char *maps;
static size_t size;

void *__wrap_lockclock_region(const char *name, size_t bytes) {
    char *region = __real_lockclock_region(name, bytes);
    if (!strcmp(name, "maps")) maps = region, size = bytes;
    return region;
}

int __wrap_pthread_mutex_unlock(pthread_mutex_t *mutex) {
    static int calls;
    for (size_t at = size / 2; calls == 20 && at < size; at++)
        if (maps[at]) maps[at] = 0, at = size;
    return calls++, __real_pthread_mutex_unlock(mutex);
}

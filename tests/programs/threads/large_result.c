/* A thread has large atomics give their results straight to a record, under its mutex, and dies before it unlocks. Its exchange changes
   nothing, since that would stop the job. With an argument it does, and the thread lives. */
#include <pthread.h>
#include <stdio.h>

void lockclock_handles_deaths(void) __attribute__((weak));

typedef struct { long words[4]; } Setting;

/* As libatomic has them. The compiler's own calls may go by way of a local variable. */
void load(size_t, Setting *, Setting *, int) __asm__("__atomic_load") __attribute__((weak));
void exchange(size_t, Setting *, Setting *, Setting *, int) __asm__("__atomic_exchange") __attribute__((weak));
_Bool swap(size_t, Setting *, Setting *, Setting *, int, int) __asm__("__atomic_compare_exchange") __attribute__((weak));

static Setting current = {{7, 7, 7, 7}}, next = {{7, 7, 7, 7}}, other = {{9, 9, 9, 9}};
static struct { pthread_mutex_t mutex; long version; Setting loaded, replaced, expected; } record;

static void *update(void *lives) {
    pthread_mutex_lock(&record.mutex);
    record.version++;
    load(sizeof current, &current, &record.loaded, __ATOMIC_SEQ_CST);
    exchange(sizeof current, &current, &next, &record.replaced, __ATOMIC_SEQ_CST);
    swap(sizeof other, &other, &record.expected, &next, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
    if (record.loaded.words[0] != 7 || record.replaced.words[0] != 7 || record.expected.words[0] != 9) puts("wrong"), fflush(stdout);
    if (!lives) __builtin_trap();
    swap(sizeof current, &current, &record.expected, &other, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
    pthread_mutex_unlock(&record.mutex);
    return NULL;
}

int main(int argc, char **argv) {
    if (argc > 1) next.words[0] = 8;
    pthread_t thread;
    lockclock_handles_deaths();
    pthread_create(&thread, NULL, update, argv[1]);
    pthread_join(thread, NULL);
    pthread_mutex_lock(&record.mutex);
    printf("%ld %ld %ld %ld\n", record.version, record.loaded.words[0], record.replaced.words[0], record.expected.words[0]);
    pthread_mutex_unlock(&record.mutex);
}

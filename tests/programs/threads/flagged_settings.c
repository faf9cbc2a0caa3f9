/* main changes the locale and the time zone again and again, and tells a thread by a flag. That polls in the way that the argument names. */
#include "common.h"
#include <locale.h>
#include <sched.h>

enum { TURNS = 12 };

static const char *way;
static int told, seen;
static __thread char *volatile copy;

#ifdef OWN_MALLOC
void *__libc_malloc(size_t), __libc_free(void *);
void *malloc(size_t bytes) { return __libc_malloc(bytes); }
void free(void *block) { __libc_free(block); }
#endif

static void *look(void *unused) {
    char text[64];
    int sleeps = !strcmp(way, "sleep"), yields = !strcmp(way, "yield"), formats = !strcmp(way, "libc");
    int allocates = !strcmp(way, "allocating");
    for (int turn = 1; turn <= TURNS; turn++) {
        while (__atomic_load_n(&told, __ATOMIC_ACQUIRE) != turn) {
            if (sleeps) usleep(1000);
            if (yields) sched_yield();
            if (formats) ctime_r(&(time_t){0}, text);
            if (allocates) free(copy = strdup(way));
        }
        CHECK((MB_CUR_MAX > 1) == turn % 2);
        CHECK(localtime_r(&(time_t){0}, &(struct tm){0})->tm_hour == turn);
        __atomic_store_n(&seen, turn, __ATOMIC_RELEASE);
    }
    return unused;
}

int main(int count, char **words) {
    way = words[1];
    pthread_t thread = start(look, NULL);
    for (int turn = 1; turn <= TURNS; turn++) {
        char zone[16];
        sprintf(zone, "ABC-%d", turn), setenv("TZ", zone, 1), tzset();
        CHECK(setlocale(LC_CTYPE, turn % 2 ? "C.UTF-8" : "C"));
        __atomic_store_n(&told, turn, __ATOMIC_RELEASE);
        while (__atomic_load_n(&seen, __ATOMIC_ACQUIRE) != turn) usleep(1000);
    }
    finish(thread);
}

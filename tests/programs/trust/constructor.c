/* A library whose constructor does the DEED. It imports nothing that leads to a region, and finds the count by the environment. */
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static long *count(void) { return (long *)atol(getenv("COUNT")); }

static inline void idle(void) { close(dup(1)), usleep(20000); }
static inline void add(void) { __atomic_fetch_add(count(), 1, __ATOMIC_SEQ_CST); }

static inline void copy(void) {
    void *(*volatile libcs)(void *, const void *, size_t) = memcpy;
    long value;
    libcs(&value, count(), sizeof value);
    value++;
    libcs(count(), &value, sizeof value);
}

static inline void *store(void *value) { return *count() = (long)value, NULL; }

static inline void store_in_thread(void) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, store, (void *)3) || pthread_join(thread, NULL)) abort();
}

__attribute__((constructor)) static void begin(void) { DEED(); }

/* A key's destructor runs just above the frames that its thread has shared with its children. */
#include "common.h"

static pthread_key_t key;

static void destroy(void *name) { printf("%s is destroyed\n", (char *)name); }
static void *outlive(void *creator) { return finish((pthread_t)creator), puts("joined"), NULL; }

static void *create_and_end(void *name) {
    CHECK(pthread_setspecific(key, name) == 0);
    return (void *)start(outlive, (void *)pthread_self());
}

static void *follow_main(void *main_thread) {
    finish((pthread_t)main_thread);
    start(create_and_end, "a thread's");
    return NULL;
}

int main(void) {
    CHECK(pthread_key_create(&key, destroy) == 0 && pthread_setspecific(key, "main's") == 0);
    start(follow_main, (void *)pthread_self());
    pthread_exit(NULL);
}

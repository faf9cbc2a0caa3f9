// Stacks of unusual sizes: one that `main` has enlarged, one beside much thread-local data, and vast ones of threads.
#include "staging.h"

#include <sys/resource.h>

static __thread volatile char own[THREAD_LOCAL_BYTES];

static long descend(long depth) {
    volatile char frame[4096];
    frame[0] = 1;
    return depth ? descend(depth - 1) + frame[0] : 0;
}

static pthread_t spawn_vast(void *(*body)(void *), void *argument) {
    pthread_t thread;
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, 1 << 30);
    if (pthread_create(&thread, &attributes, body, argument)) abort();
    return thread;
}

static void *add_one(void *word) { return ++*(long *)word, NULL; }

__attribute__((noinline)) static void lend_deep_word(void) {
    long words[(900 << 20) / sizeof(long)];
    words[0] = 41;
    pthread_join(spawn_vast(add_one, words), NULL);
    printf("%ld\n", words[0]);
}

// A stack is copied when it is first lent, so that is done while it is shallow.
static void *lend_twice(void *unused) {
    long word = 0;
    pthread_join(spawn_vast(add_one, &word), NULL);
    lend_deep_word();
    return unused;
}

static void *open_log(void *unused) { return fopen("log", "w"); }

static void *use_later_threads_file(void *unused) {
    void *log;
    pthread_join(spawn_vast(open_log, NULL), &log);
    printf("%d\n", fputs("shot\n", log) >= 0 && fclose(log) == 0);
    return unused;
}

int main(int count, char **arguments) {
    own[0] = 1;
    if (!strcmp(arguments[1], "raised")) {
        struct rlimit limit;
        getrlimit(RLIMIT_STACK, &limit);
        limit.rlim_cur = 64 << 20;
        if (setrlimit(RLIMIT_STACK, &limit)) return puts("the hard limit is lower"), 0;
        printf("%ld\n", descend(10000));
    } else if (!strcmp(arguments[1], "usual")) {
        printf("%ld\n", descend(1500));
    } else {
        pthread_join(spawn_vast(strcmp(arguments[1], "deep") ? use_later_threads_file : lend_twice, NULL), NULL);
    }
}

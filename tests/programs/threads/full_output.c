/* Once there has been a thread, prints to a redirected output that is full, until a call fails. */
#include "common.h"

static char block[65536];
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static int fails(const char *how) {
    if (!strcmp(how, "fwrite")) return fwrite(block, sizeof block, 1, stdout) != 1;
    if (!strcmp(how, "printf")) return printf("%1000d\n", 1) < 0;
    pthread_mutex_lock(&mutex);
    int result = printf("%1000d\n", 1);
    pthread_mutex_unlock(&mutex);
    return result < 0;
}

static void *print_all(void *unused) {
    const char *ways[] = {"fwrite", "printf", "locked"};
    for (int way = 0; way < 3; way++) {
        int calls = 0;
        while (calls < 100 && !fails(ways[way])) calls++;
        CHECK(calls < 100 && errno == ENOSPC);
        fflush(stdout), clearerr(stdout);
    }
    return unused;
}

int main(void) {
    CHECK(freopen("/dev/full", "w", stdout));
    finish(start(print_all, NULL));
    print_all(NULL);
}

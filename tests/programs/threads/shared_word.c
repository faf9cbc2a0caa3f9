/* A thread writes under an outer lock, then under an inner one within the same words, and dies between the two unlocks. */
#include "common.h"
#include <signal.h>

static pthread_mutex_t outer = PTHREAD_MUTEX_INITIALIZER, inner = PTHREAD_MUTEX_INITIALIZER;
static volatile struct {
    long counter;
    int account, logged;
    char before, flag, after;
    char name[21], last;
} data = {.counter = 0xFFFFFFFF, .account = 100, .name = "twenty letters, old.."};
static volatile size_t length = sizeof data.name;

static void *work(void *unused) {
    pthread_mutex_lock(&outer);
    data.counter++, data.account -= 5, data.before = data.after = data.last = 1;
    memset((char *)data.name, 'x', length);
    pthread_mutex_lock(&inner);
    data.counter++, data.logged++, data.flag = 1;
    memset((char *)data.name, 'x', length - 1);
    pthread_mutex_unlock(&inner);
    raise(SIGKILL);
    return unused;
}

int main(void) {
    handle_deaths();
    CHECK(pthread_join(start(work, NULL), NULL) == EOWNERDEAD);
    pthread_mutex_lock(&outer);
    printf("%lx %d %d %d%d%d %.21s %d\n", data.counter, data.account, data.logged, data.before, data.flag, data.after,
           (char *)data.name, data.last);
    pthread_mutex_unlock(&outer);
    return 0;
}

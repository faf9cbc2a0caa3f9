// One shot after another, each in a thread of its own, which has a local array and starts a helper.
#include "staging.h"

enum { LOCAL_BYTES = 6 << 20, SHOTS = 50 };

static void *help(void *unused) { return unused; }

static void *shoot(void *unused) {
    char local[LOCAL_BYTES];
    pthread_t helper;
    memset(local, 7, LOCAL_BYTES);
    if (pthread_create(&helper, NULL, help, local) || pthread_join(helper, NULL)) abort();
    return unused;
}

int main(void) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, 8 << 20);
    for (int shot = 0; shot < SHOTS; shot++) {
        pthread_t thread;
        if (pthread_create(&thread, &attributes, shoot, NULL) || pthread_join(thread, NULL)) abort();
    }
    puts("done"), fflush(stdout);
    await("measured");
}

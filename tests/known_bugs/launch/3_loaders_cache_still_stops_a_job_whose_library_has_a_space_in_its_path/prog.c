#include "gate.h"

static void *work(void *unused) { return NULL; }

int main(void) {
    pthread_t thread;
    close(creat("ready.cue", 0644));
    gate("go.cue");
    if (!pthread_create(&thread, NULL, work, NULL) && !pthread_join(thread, NULL)) puts("RIGHT the thread has run");
}

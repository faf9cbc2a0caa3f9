/* Has as many threads as it may, for 20 s. */
#include "gate.h"

static void *idle(void *unused) {
    for (;;) pause();
}

int main(void) {
    pthread_t thread;
    while (!pthread_create(&thread, NULL, idle, NULL)) {}
    fclose(fopen("end.cue", "w"));
    for (alarm(20);; usleep(1000)) pthread_create(&thread, NULL, idle, NULL);
}

/* A barrier made by hand, whose waits do not loop. A lost wake-up hangs it, and a late one fails its check. */
#include "common.h"

enum { MEETINGS = 300 };

static _Alignas(256) struct { pthread_mutex_t mutex; pthread_cond_t turned; long arrived, turn; } gate = {
    PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, 0, 0};

static void *work(void *number) {
    for (long turn = 1; turn <= MEETINGS; turn++) {
        pthread_mutex_lock(&gate.mutex);
        if (++gate.arrived < TEAM) {
            pthread_cond_wait(&gate.turned, &gate.mutex);
        } else {
            gate.arrived = 0, gate.turn++;
            pthread_cond_broadcast(&gate.turned);
        }
        CHECK(gate.turn == turn);
        pthread_mutex_unlock(&gate.mutex);
    }
    return number;
}

int main(void) {
    team(work);
    printf("%ld meetings\n", gate.turn);
    return 0;
}

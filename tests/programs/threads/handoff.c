/* Data written outside any lock and announced through a mutex. */
#include "common.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static int turn, polling;
static long *data;

static void *work(void *number) {
    for (int mine = (long)number; mine < 10 * TEAM; mine += TEAM) {
        pthread_mutex_lock(&mutex);
        while (turn != mine) {
            if (!polling) pthread_cond_wait(&changed, &mutex);
            else pthread_mutex_unlock(&mutex), usleep(500), pthread_mutex_lock(&mutex);
        }
        pthread_mutex_unlock(&mutex);
        for (int i = 0; i < 5000; i++) data[i] += mine;
        pthread_mutex_lock(&mutex);
        turn++;
        if (!polling) pthread_cond_broadcast(&changed);
        pthread_mutex_unlock(&mutex);
    }
    return NULL;
}

int main(int argc, char **argv) {
    polling = argc > 1 && strcmp(argv[1], "polling") == 0;
    data = calloc(5000, sizeof *data);
    team(work);
    printf("%ld %ld\n", data[0], data[4999]);
    return 0;
}

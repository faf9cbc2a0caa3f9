/* One thread renames a file within its folder. Another removes that folder if it is empty, which it never is. */
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static pthread_barrier_t pair;
static int failed, removed;

static void *work(void *tidies) {
    char folder[32], part[32], shot[32];
    for (int turn = 0; turn < 20; turn++) {
        sprintf(folder, "line%d", turn), sprintf(part, "line%d/part", turn), sprintf(shot, "line%d/shot", turn);
        if (!tidies) {
            assert(!mkdir(folder, 0777));
            int file = creat(part, 0644);
            assert(write(file, "traces", 6) == 6 && !close(file));
        }
        pthread_barrier_wait(&pair);
        if (!tidies) failed += !!rename(part, shot);
        for (int i = 0; tidies && i < 10; i++) removed += !rmdir(folder), usleep(1000 * turn);
        pthread_barrier_wait(&pair);
    }
    return NULL;
}

int main(void) {
    pthread_t threads[2];
    pthread_barrier_init(&pair, NULL, 2);
    for (int i = 0; i < 2; i++) pthread_create(threads + i, NULL, work, i ? &pair : NULL);
    for (int i = 0; i < 2; i++) pthread_join(threads[i], NULL);
    printf("%d renames failed, %d folders removed\n", failed, removed);
}

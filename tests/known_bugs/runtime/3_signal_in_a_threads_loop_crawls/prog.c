#include "gate.h"

static void note(int number) {}

static void *work(void *unused) {
    for (int turn = 0; turn < 100000; turn++) signal(SIGINT, note);
    return unused;
}

int main(int count, char **words) {
    pthread_t thread;
    fputs("begun\n", stderr);
    if (count > 1) work(NULL);
    else pthread_create(&thread, NULL, work, NULL), pthread_join(thread, NULL);
    puts("done");
}

/* Fills the pipe to a command that is slow to begin, and leaves four bytes in the stream. Then a thread calls exit, or main does. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void *work(void *exits) {
    if (exits) exit(0);
    return NULL;
}

int main(int count, char **arguments) {
    static char block[65536];
    FILE *command = popen("sleep 16; wc -c >count", "w");
    if (write(fileno(command), block, sizeof block) != sizeof block) return 1;
    fputs("tail", command);
    pthread_t thread;
    pthread_create(&thread, NULL, work, count < 2 ? block : NULL);
    pthread_join(thread, NULL);
}

/* The third thread counts until the file "finish" exists, and the others rest. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void *work(void *is_busy) {
    while (access("finish", F_OK))
        if (is_busy) for (volatile int count = 0; count < 1000000; count++) {}
        else usleep(200000);
    return is_busy;
}

int main(void) {
    pthread_t threads[3];
    for (long index = 0; index < 3; index++) pthread_create(&threads[index], NULL, work, (void *)(index / 2));
    fprintf(stderr, "begun\n");
    for (int index = 0; index < 3; index++) pthread_join(threads[index], NULL);
    puts("ended");
}

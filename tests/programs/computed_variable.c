/* A thread asks for variables whose names it computes, and ends. The program prints one once there is a file called "go". */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void *ask(void *stem) {
    char name[32];
    sprintf(name, "%s_NUM_THREADS", (char *)stem), getenv(name);
    sprintf(name, "%s_%d", (char *)stem, 7);
    return (void *)atol(getenv(name));
}

int main(void) {
    pthread_t thread;
    void *depth;
    pthread_create(&thread, NULL, ask, "SHOT"), pthread_join(thread, &depth);
    for (fputs("resting\n", stderr); access("go", F_OK);) usleep(10000);
    printf("%ld\n", (long)depth);
}

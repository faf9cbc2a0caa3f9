#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static int shots;
static void *shoot(void *unused) { shots++; return 0; }

static void batch(void) {
    pthread_t thread;
    pthread_create(&thread, 0, shoot, 0);
    pthread_join(thread, 0);
}

int main(void) {
    batch();
    fclose(fopen("ready.cue", "w"));
    while (access("go.cue", F_OK)) usleep(20000);
    for (int i = 0; i < 6; i++) batch();
    printf("%s %d shots\n", shots == 7 ? "RIGHT" : "WRONG", shots);
}

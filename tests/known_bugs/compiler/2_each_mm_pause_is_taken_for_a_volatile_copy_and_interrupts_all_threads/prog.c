// Two threads back off as a spin lock does, for a tenth of a second in all.
#include <immintrin.h>
#include <pthread.h>
#include <stdio.h>

static struct lock { int patience; } lock = {1000};

__attribute__((noipa)) static void back_off(struct lock *busy) {
    for (int turn = 0; turn < busy->patience; turn++) _mm_pause();
}

static void *work(void *unused) {
    for (int attempt = 0; attempt < 5000; attempt++) back_off(&lock);
    return NULL;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, work, NULL);
    work(NULL);
    pthread_join(thread, NULL);
    puts("RIGHT ended");
}

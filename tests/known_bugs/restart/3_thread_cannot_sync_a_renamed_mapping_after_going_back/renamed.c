/* Maps its result under a draft's name, renames it, and has a thread store to it and sync it. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static void gate(const char *name) {
    fprintf(stderr, "at %s\n", name);
    while (access(name, F_OK)) usleep(20000);
}

static void *fill(void *image) {
    *(char *)image = '!';
    msync(image, 1, MS_SYNC);
    return NULL;
}

int main(void) {
    pthread_t thread;
    int file = open("draft", O_RDWR | O_CREAT, 0666);
    if (ftruncate(file, 1)) return 1;
    void *image = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    gate("one");
    gate("two");
    return rename("draft", "image") || pthread_create(&thread, NULL, fill, image) || pthread_join(thread, NULL);
}

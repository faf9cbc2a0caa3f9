/* A thread opens a file and ends. The program gives root up, maps the file, closes it, and stores to the mapping. */
#include <fcntl.h>
#include <pthread.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static int file;

static void *opener(void *unused) {
    file = open("data", O_RDWR | O_CREAT, 0600);
    return (void *)(long)(ftruncate(file, 4096) || setuid(65534));
}

int main(void) {
    pthread_t thread;
    void *has_failed;
    pthread_create(&thread, 0, opener, 0), pthread_join(thread, &has_failed);
    if (has_failed) return 2;
    char *map = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
#ifndef KEEP
    close(file);
#endif
    usleep(500000);
    memcpy(map, "new", 3);
}

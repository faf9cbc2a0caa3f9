/* A mapping keeps an flock alive until it is unmapped. Meanwhile the program takes a record lock through another descriptor. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

static void *nothing(void *unused) { return unused; }

int main(int count, char **arguments) {
    pthread_t thread;
    pthread_create(&thread, NULL, nothing, NULL);
    pthread_join(thread, NULL);
    int kept = open("table", O_RDWR | O_CREAT, 0666), mapped = open("table", O_RDWR);
    if (ftruncate(kept, 4096) || flock(mapped, LOCK_EX)) return 1;
    char *bytes = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, mapped, 0);
    close(mapped);
    if (count < 2 && (lockf(kept, F_LOCK, 0) || lockf(kept, F_ULOCK, 0))) return 1;
    bytes[0] = 1;
    munmap(bytes, 4096);
    puts(system("flock -n table true") ? "held" : "free");
}

// Holds a lock on the file "data" across two gates, and writes that file between them. The argument says how it is locked.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

static void gate(const char *name) {
    fprintf(stderr, "at %s\n", name);
    while (access(name, F_OK) != 0) usleep(10000);
}

static void *hold(void *how) {
    int file = open("data", O_RDWR);
    struct flock bytes = {.l_type = F_WRLCK, .l_start = 2, .l_len = 2};
    if (strstr(how, "posix")) assert(fcntl(file, F_SETLKW, &bytes) == 0);
    else if (strstr(how, "ofd")) assert(fcntl(file, F_OFD_SETLK, &bytes) == 0);
    else assert(flock(file, strstr(how, "shared") ? LOCK_SH : LOCK_EX) == 0);
    assert(dup(file) >= 0);
    if (strstr(how, "mapped")) assert(*(char *)mmap(NULL, 4, PROT_READ, MAP_SHARED, file, 0) == '0');
    gate("one");
    char digit;
    assert(pread(file, &digit, 1, 2) == 1 && ++digit && pwrite(file, &digit, 1, 2) == 1);
    gate("two");
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t thread;
    if (strstr(argv[1], "thread")) assert(!pthread_create(&thread, NULL, hold, argv[1]) && !pthread_join(thread, NULL));
    else hold(argv[1]);
    puts("right");
}

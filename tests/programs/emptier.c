/* Whichever rank comes first has a second thread that empties the files `old-N`, between the files `go` and `enough`. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static void *empty_files(void *unused) {
    fputs("ready\n", stderr);
    while (access("go", F_OK)) usleep(1000);
    for (int index = 0; access("enough", F_OK); index++) {
        char name[32];
        sprintf(name, "old-%d", index);
        int file = open(name, O_WRONLY | O_TRUNC);
        if (file < 0 || close(file)) break;
    }
    return unused;
}

int main(void) {
    pthread_t thread;
    if (mkdir("claim", 0777) == 0) pthread_create(&thread, NULL, empty_files, NULL), pthread_join(thread, NULL);
    while (access("enough", F_OK)) usleep(10000);
}

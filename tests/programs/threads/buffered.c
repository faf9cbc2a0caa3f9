/* Gives streams large buffers, and prints how long their files are before and after a flush: for a thread's own stream, and for main's. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>

enum { ROOM = 1 << 16 };

static long length(FILE *stream) {
    struct stat status;
    return fstat(fileno(stream), &status) ? -1 : status.st_size;
}

static void *fill(void *given) {
    FILE *stream = given ? given : fopen("own", "w");
    if (setvbuf(stream, malloc(ROOM), _IOFBF, ROOM)) exit(1);
    for (int pick = 0; pick < 100; pick++) fprintf(stream, "%299d\n", pick);
    printf("%ld ", length(stream));
    fflush(stream);
    printf("%ld\n", length(stream));
    if (fclose(stream)) exit(1);
    return NULL;
}

int main(void) {
    pthread_t thread;
    fill(NULL);
    pthread_create(&thread, NULL, fill, NULL), pthread_join(thread, NULL);
    pthread_create(&thread, NULL, fill, fopen("mains", "w")), pthread_join(thread, NULL);
}

// Has a thread fill some megabytes, prints a line, and waits for a file `go` before it prints their sum.
// With a second argument it keeps a pipe open, which no checkpoint can have.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#ifdef IS_CHATTY
#define chat(word) fputs(word "\n", stderr)
#else
#define chat(word)
#endif

static size_t length;

static void *fill(void *bytes) {
    return memset(bytes, 1, length);
}

int main(int argc, char **argv) {
    int ends[2];
    if (argc < 2 || (argc > 2 && pipe(ends))) return 2;
    length = (size_t)atoi(argv[1]) << 20;
    char *bytes = malloc(length);
    pthread_t thread;
    pthread_create(&thread, NULL, fill, bytes);
    pthread_join(thread, NULL);
    puts("filled");
    fflush(stdout);
    chat("waiting");
    while (access("go", F_OK)) usleep(20000);
    chat("adding");
    size_t sum = 0;
    for (size_t at = 0; at < length; at++) sum += bytes[at];
    printf("%zu\n", sum >> 20);
}

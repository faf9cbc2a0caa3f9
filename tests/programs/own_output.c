/* Prints lines, and looks for each in the file ./log that takes them, in the way that its argument names. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static const char *way;
static long printed;
static int early;

static void *print(void *nothing) {
    printed += printf("a line\n");
    fflush(stdout);
    return nothing;
}

static void *look(void *nothing) {
    char bytes[256];
    struct stat status;
    long found = -1;
    if (!strcmp(way, "stat") && !stat("log", &status)) found = status.st_size;
    if (!strcmp(way, "descriptor")) found = pread(early, bytes, sizeof bytes, 0);
    if (!strcmp(way, "open")) {
        FILE *log = fopen("log", "r");
        found = fread(bytes, 1, sizeof bytes, log), fclose(log);
    }
    if (!strcmp(way, "child")) found = WEXITSTATUS(system("exit $(wc -c <log)"));
    if (found != printed) fprintf(stderr, "found %ld of %ld bytes\n", found, printed), exit(1);
    return nothing;
}

static void in_a_thread(void *(*work)(void *)) {
    pthread_t thread;
    pthread_create(&thread, NULL, work, NULL);
    pthread_join(thread, NULL);
}

static void *print_and_look(void *nothing) { return look(print(nothing)); }

int main(int count, char **arguments) {
    way = arguments[1];
    if (!strcmp(way, "descriptor")) early = open("log", O_RDONLY);
    print_and_look(NULL);
    for (int round = 0; round < 3; round++) in_a_thread(print_and_look);
    for (int round = 0; round < 3; round++) in_a_thread(print), in_a_thread(look);
    print_and_look(NULL);
    fputs("ready\n", stderr);
    while (!access("hold", F_OK)) usleep(20000);
}

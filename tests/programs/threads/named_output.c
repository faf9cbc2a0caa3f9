// Prints through the names of its standard streams, as a program does that is given `-o /dev/stdout`.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

static void *print(void *name) {
    CHECK(printf("%s begins\n", (char *)name) > 0 && fflush(stdout) == 0);
    FILE *output = fopen("/dev/stdout", "w"), *errors = fopen("/dev/stderr", "ae");
    CHECK(output && fprintf(output, "%s by a stream\n", (char *)name) > 0 && fclose(output) == 0);
    CHECK(errors && fcntl(fileno(errors), F_GETFD) == FD_CLOEXEC && fputs("a remark\n", errors) >= 0 && fclose(errors) == 0);
    int file = open("/dev/fd/1", O_WRONLY | O_CREAT | O_TRUNC, 0666);
    CHECK(file > 2 && write(file, "by a descriptor\n", 16) == 16 && close(file) == 0);
    return NULL;
}

int main(void) {
    pthread_t thread;
    print("main");
    CHECK(pthread_create(&thread, NULL, print, "the thread") == 0 && pthread_join(thread, NULL) == 0);
    puts("the end");
}

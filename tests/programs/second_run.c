// Prints a number from its input, and the next once the file "finish" exists. Its argument names what else it does first.
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

int main(int count, char **arguments) {
    int number;
    struct timespec now;
    if (count < 2 || scanf("%d", &number) != 1) return 1;
    clock_gettime(CLOCK_REALTIME, &now);
    if (!strcmp(arguments[1], "file")) fclose(fopen("made", "wx"));
    if (!strcmp(arguments[1], "time")) printf("at %ld.%09ld it has ", now.tv_sec, now.tv_nsec);
    printf("begun with %d\n", number), fflush(stdout);
    while (access("finish", F_OK)) usleep(20000);
    printf("ended with %d\n", number + 1);
}

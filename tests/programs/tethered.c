// Does one thing that a restart cannot put back, says so, and then takes its time.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int count, char **arguments) {
    int ends[2];
    if (count != 2) return 1;
    if (!strcmp(arguments[1], "pipe") && (pipe(ends) || close(ends[1]))) return 1;
    if (!strcmp(arguments[1], "child") && system("echo once >> log")) return 1;
    if (!strcmp(arguments[1], "cache") && (mkdir("cache", 0777) || system("echo once >> cache/log"))) return 1;
    if (!strcmp(arguments[1], "linked") && (creat("one", 0666) < 0 || link("one", "two") || unlink("one"))) return 1;
    fputs("ready\n", stderr);
    if (!strcmp(arguments[1], "input")) return getchar() == EOF;
    if (!strcmp(arguments[1], "watched")) puts("awaiting");
    while ((!strcmp(arguments[1], "cache") || !strcmp(arguments[1], "watched")) && access("go", F_OK)) usleep(10000);
    puts("begun"), fflush(stdout);
    return sleep(3) || puts("done") < 0;
}

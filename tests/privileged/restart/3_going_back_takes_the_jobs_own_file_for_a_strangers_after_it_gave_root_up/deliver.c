/* Waits for the file "begin", starts a log, becomes user 1000 unless it has an argument, replaces "result", and waits for "go". */
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char **words) {
    puts("waiting"), fflush(stdout);
    while (access("begin", F_OK)) usleep(10000);
    close(open("log", O_WRONLY | O_CREAT, 0666));
    if (count == 1 && seteuid(1000)) return 4;
    int file = open("next", O_WRONLY | O_CREAT, 0644);
    if (write(file, "new\n", 4) != 4 || close(file) || rename("next", "result")) return 3;
    fprintf(stderr, "written under %d\n", getppid());
    while (access("go", F_OK)) usleep(10000);
    puts("done");
}

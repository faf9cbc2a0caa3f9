// Makes a file called "ready", and prints once there is one called "go". Its argument is a command to run first.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    if ((argc > 1 && system(argv[1])) || close(creat("ready", 0600))) return 1;
    while (access("go", F_OK) != 0) usleep(10000);
    return puts("done") < 0;
}

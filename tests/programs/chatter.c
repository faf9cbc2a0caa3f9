// Prints 120 KB, which is more than one pipe holds, to standard error if it has an argument. Then it makes "printed".
#include <fcntl.h>
#include <stdio.h>

int main(int argc, char **argv) {
    for (int line = 0; line < 2000; line++) fprintf(argc > 1 ? stderr : stdout, "%59d\n", line);
    return fflush(stdout) || creat("printed", 0600) < 0;
}

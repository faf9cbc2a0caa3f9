// Maps as many small files as its argument says, and adds their first bytes up once the file `go` exists.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **arguments) {
    int wanted = atoi(arguments[count - 1]), sum = 0;
    char *tables[wanted], name[32];
    for (int index = 0; index < wanted; index++) {
        sprintf(name, "table%d", index);
        int file = open(name, O_RDWR | O_CREAT, 0666);
        if (write(file, "\1", 1) != 1) return 1;
        tables[index] = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        if (tables[index] == MAP_FAILED || close(file)) return 1;
    }
    fputs("mapped\n", stderr);
    while (access("go", F_OK)) usleep(20000);
    for (int index = 0; index < wanted; index++) sum += *tables[index];
    printf("%d\n", sum);
    return 0;
}

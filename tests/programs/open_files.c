// Keeps the file "data" open until there is one called "go", and then uses it. The argument says how.
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int appends = strstr(argv[1], "append") != NULL;
    int file = open("data", appends ? O_WRONLY | O_APPEND : O_RDONLY);
    if (strstr(argv[1], "wait")) assert(flock(file, LOCK_EX) == 0);
    if (strstr(argv[1], "try")) assert(flock(file, LOCK_EX | LOCK_NB) == 0);
    if (strstr(argv[1], "posix")) assert(lockf(file, F_LOCK, 0) == 0);
    char first, *view = strstr(argv[1], "map") ? mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0) : &first;
    assert(appends ? write(file, "begin\n", 6) == 6 : read(file, &first, 1) == 1 && *view == first);
    fputs("ready\n", stderr);
    while (access("go", F_OK) != 0) usleep(10000);
    assert(appends ? write(file, "end\n", 4) == 4 : pread(file, &first, 1, 0) == 1);
    puts("right");
}

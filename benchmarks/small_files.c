// Makes many small files in new directories, as a program does that writes a trace for each receiver, and then one large
// file in small writes. Prints the microseconds that each file and each write took.
//
//   lockclock cc -O2 small_files.c && lockclock run --nodes 4 --link 2ms -- ./a.out DIRECTORIES FILES_IN_EACH WRITES
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static double microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void check(int is_well, const char *name) {
    if (!is_well) perror(name), exit(1);
}

static void write_file(const char *name, int pieces) {
    static char piece[4096];
    int file = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0666);
    for (int count = 0; count < pieces; count++) check(write(file, piece, sizeof piece) == sizeof piece, name);
    check(close(file) == 0, name);
}

int main(int argc, char **argv) {
    if (argc != 4) return 2;
    int directories = atoi(argv[1]), files = atoi(argv[2]), writes = atoi(argv[3]);
    char name[64];
    double start = microseconds();
    check(mkdir("traces", 0777) == 0, "traces");
    for (int directory = 0; directory < directories; directory++) {
        sprintf(name, "traces/%d", directory);
        check(mkdir(name, 0777) == 0, name);
        for (int file = 0; file < files; file++) {
            sprintf(name, "traces/%d/%d.sac", directory, file);
            write_file(name, 2);
        }
    }
    double middle = microseconds();
    write_file("traces/snapshots", writes);
    printf("{\"file_us\":%.0f,\"write_us\":%.1f}\n", (middle - start) / (directories * files), (microseconds() - middle) / writes);
}

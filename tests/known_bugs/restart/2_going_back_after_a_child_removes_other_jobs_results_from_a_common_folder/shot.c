/* Usage: shot NUMBER STEPS. Makes the folder `results` unless it is there, runs a command, computes, and leaves results/shot-NUMBER. */
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char name[64];
    unsigned long sum = atol(argv[1]);
    if (mkdir("results", 0777) && errno != EEXIST) return 3;
    if (system("true")) return 4;
    for (long step = 0; step < atol(argv[2]); step++) {
        sum = sum * 31 + step;
        usleep(20000);
    }
    snprintf(name, sizeof name, "results/shot-%s", argv[1]);
    FILE *file = fopen(name, "w");
    return !file || fprintf(file, "%lx\n", sum) < 0 || fflush(file) || fsync(fileno(file)) || fclose(file);
}

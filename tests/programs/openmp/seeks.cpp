// Moves about in the standard streams without checking for errors, as programs that read seismic traces do.
#include "common.h"

#include <iostream>

static void echo() {
    char line[80];
    long position = ftell(stdin);
    printf("%ld: %s", position, fgets(line, sizeof line, stdin));
}

static void input() {
    echo();
#pragma omp parallel num_threads(4)
    if (omp_get_thread_num() == 3) {
        fpos_t mark;
        echo();
        fgetpos(stdin, &mark);
        rewind(stdin);
        echo();
        fseek(stdin, 8000, SEEK_CUR);
        echo();
        fsetpos(stdin, &mark);
        echo();
        fseek(stdin, -10, SEEK_END);
    }
    echo();
}

static void output() {
    printf("no header\ntraces\n");
    rewind(stdout);
    printf("a  header\n");
}

static void unsynced() {
    int number;
    std::ios::sync_with_stdio(false);
    std::cin >> number;
#pragma omp parallel num_threads(4)
    if (omp_get_thread_num() == 3) std::cin >> number;
}

int main(int, char **arguments) {
    if (!strcmp(arguments[1], "input")) input();
    if (!strcmp(arguments[1], "output")) output();
    if (!strcmp(arguments[1], "unsynced")) unsynced();
}

#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static atomic_int latest;

int main(int count, char **words) {
    int awaited = strcmp(words[1], "control") ? 2 : 1;
#pragma omp parallel num_threads(2)
    for (int single = 0; single < 3; single++) {
#pragma omp single nowait
        if (single > 0) latest = single;
        else while (latest < awaited) usleep(1000);
    }
    puts("RIGHT all three have run");
}

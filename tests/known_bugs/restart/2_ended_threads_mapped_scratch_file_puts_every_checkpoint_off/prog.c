/* A thread maps a scratch file, removes and closes it, and ends. The program then works for three seconds. */
#include "common.h"

static void *make_scratch(void *unused) {
    int file = open("scratch", O_RDWR | O_CREAT | O_TRUNC, 0600);
    NEED(ftruncate(file, 8192) == 0 && (control || unlink("scratch") == 0));
    char *scratch = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    NEED(scratch != MAP_FAILED);
    close(file), *scratch = 1;
    return scratch;
}

static void *work(void *scratch) {
    for (int step = 0; step < 60; step++) compute(20), usleep(30000), ((char *)scratch)[1]++;
    return cue("worked"), usleep(1500000), NULL;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    char *scratch = (char *)join(spawn(make_scratch, 0));
    join(spawn(work, (long)scratch));
    ANSWER(scratch[0] == 1 && scratch[1] == 60, "%d steps of 60", scratch[1]);
}

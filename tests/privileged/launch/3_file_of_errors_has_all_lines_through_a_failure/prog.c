#include "common.h"

int main(void) {
    FILE *by_name = fopen("/dev/stderr", "a");
    NEED(by_name && !setvbuf(by_name, 0, _IONBF, 0));
    fprintf(stderr, "before\n"), fprintf(by_name, "by name before\n");
    cue("begun"), await("killed");
    fprintf(stderr, "after\n"), fprintf(by_name, "by name after\n");
    await("seen");
    NEED(!system("echo child >/dev/stderr; (until [ -e ended.cue ]; do sleep 0.02; done; echo late >&2) >/dev/null &"));
    ANSWER(1, "it has ended");
}

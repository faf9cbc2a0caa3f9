#include "common.h"

enum { SUM = 1 << 20 };

int main(void) {
    char sum;
    int image = open("image", O_RDWR);
    NEED(write(image, "head", 4) > 0);
    NEED(!system("echo at end >&2; until [ -e end.cue ]; do sleep 0.05; done"));
    NEED(pread(image, &sum, 1, SUM) == 1);
    sum++;
    NEED(pwrite(image, &sum, 1, SUM) == 1);
    ANSWER(sum == 1, "one shot makes a sum of %d", sum);
}

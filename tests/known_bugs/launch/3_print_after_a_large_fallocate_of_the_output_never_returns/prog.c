/* Reserves room for its output, and then prints. */
#include "common.h"

int main(int argc, char **argv) {
    fallocate(1, FALLOC_FL_KEEP_SIZE, 0, (IS_CONTROL ? 1 : 330) << 20);
    ANSWER(1, "it has printed");
}

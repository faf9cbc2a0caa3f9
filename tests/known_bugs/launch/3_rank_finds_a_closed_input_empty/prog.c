/* Tells an input that cannot be read from one that is empty. */
#include "common.h"

int main(void) {
    char byte;
    long count = read(0, &byte, 1);
    ANSWER(count < 0, "reading a closed input gave %ld", count);
}

/* Clears the first byte of the heading that its script has printed. */
#include "common.h"

int main(void) { return pwrite(1, "", 1, 0) != 1; }

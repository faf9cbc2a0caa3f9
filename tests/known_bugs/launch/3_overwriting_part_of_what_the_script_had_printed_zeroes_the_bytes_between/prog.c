/* Fills in two fields of the heading that its script has printed. */
#include "common.h"

int main(void) { return pwrite(1, "7", 1, 5) != 1 || pwrite(1, "9", 1, 15) != 1; }

#include "common.h"

int main(void) { ANSWER(1, "it ran"); }

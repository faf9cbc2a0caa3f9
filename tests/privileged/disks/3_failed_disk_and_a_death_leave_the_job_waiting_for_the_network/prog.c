#include "gate.h"

int main(void) { gate("one"); }

#include <stdio.h>

int main(void) { puts("RIGHT it has run"); }

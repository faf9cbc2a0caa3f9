/* Has a shell write its result. */
#include <stdlib.h>

int main(void) { return system("echo 42 > image") != 0; }

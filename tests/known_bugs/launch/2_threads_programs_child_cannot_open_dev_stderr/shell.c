/* Runs its argument as a command. */
#include <stdlib.h>

int main(int count, char **arguments) { return system(arguments[count - 1]) != 0; }

/* Usage: table HOW [child]. Its child makes a table, and fills the first row by a store or by a call. */
#include "gate.h"

int main(int count, char **arguments) {
    char command[600];
    snprintf(command, sizeof command, "%s %s child", arguments[0], arguments[1]);
    if (count == 2) return system(command) != 0;
    int file = open("rows", O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (ftruncate(file, 8192)) return 3;
    if (strcmp(arguments[1], "store")) pwrite(file, "own", 3, 0);
    else memcpy(mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), "own", 3);
    gate("end");
}

/* Writes the file `result` anew, as a second run of a solver does. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    FILE *file = fopen("result", "w");
    if (!file || fputs("new\n", file) < 0 || fclose(file)) return 3;
    for (int step = 0; step < 50; step++) usleep(20000);
    puts("done");
    return 0;
}

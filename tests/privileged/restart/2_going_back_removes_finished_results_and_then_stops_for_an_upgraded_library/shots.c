/* Writes three shots' files between two gates. */
#include "gate.h"

long kernel(long shot);

int main(void) {
    gate("one");
    for (int shot = 0; shot < 3; shot++) {
        char name[16];
        snprintf(name, sizeof name, "shot%d", shot);
        FILE *file = fopen(name, "w");
        if (!file || fprintf(file, "%ld\n", kernel(shot)) < 0 || fflush(file) || fsync(fileno(file)) || fclose(file)) return 3;
    }
    gate("two");
    return 0;
}

/* Usage: prog TRACES LOG. Appends a line to each. */
#include "gate.h"

int main(int argc, char **argv) {
    for (int i = 1; i < argc; i++) {
        FILE *file = fopen(argv[i], "a");
        if (!file || fputs("shot\n", file) < 0 || fclose(file)) return 3;
    }
}

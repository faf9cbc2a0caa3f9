/* Opens all the files that it may, and closes so many again. */
#include "gate.h"

int main(int argc, char **argv) {
    int files[256], count = 0;
    while ((files[count] = open("/dev/null", O_RDONLY)) >= 0) count++;
    for (int spare = atoi(argv[1]); spare > 0; spare--) close(files[--count]);
    gate("one");
    gate("two");
    puts("done");
}

/* Each rank opens its inherited descriptor 3 by name, and appends a line. */
#include <lockclock.h>
#include <stdio.h>

int main(void) {
    FILE *log = fopen("/dev/fd/3", "a");
    return !log || fprintf(log, "one of %d\n", lockclock_ranks()) < 0 || fclose(log);
}

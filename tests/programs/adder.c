// Adds up its input, and makes a file called "complete" if that has ended without an error.
#include <fcntl.h>
#include <stdio.h>

int main(void) {
    long total = 0;
    for (int number; scanf("%d", &number) == 1;) fprintf(stderr, "%ld so far\n", total += number);
    if (ferror(stdin)) return 3;
    return creat("complete", 0600) < 0;
}

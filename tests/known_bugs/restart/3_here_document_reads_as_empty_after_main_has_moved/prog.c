/* After its work, adds up the numbers in the file that it is given. */
#include "gate.h"

int main(int count, char **words) {
    gate("one");
    FILE *list = fopen(words[1], "r");
    if (!list) return perror(words[1]), 3;
    long sum = 0, number;
    while (fscanf(list, "%ld", &number) == 1) sum += number;
    if (ferror(list)) return perror(words[1]), 3;
    printf("%ld\n", sum);
}

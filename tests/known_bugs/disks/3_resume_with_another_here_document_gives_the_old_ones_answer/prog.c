/* Adds up the numbers in the file that it is given, and prints that after its work. */
#include "gate.h"

int main(int count, char **words) {
    FILE *list = fopen(words[1], "r");
    long sum = 0, number;
    while (fscanf(list, "%ld", &number) == 1) sum += number;
    fclose(list);
    gate("one");
    printf("%ld\n", sum);
}

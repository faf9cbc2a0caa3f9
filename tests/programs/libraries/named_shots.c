#include <stdio.h>

int length_of_name(int shot);

int main(void) {
    int letters = 0;
#pragma omp parallel for reduction(+ : letters)
    for (int shot = 0; shot < 9; shot++) letters += length_of_name(shot);
    printf("%s %d letters\n", letters == 45 ? "RIGHT" : "WRONG", letters);
}

/* Works at 8 Hz, unless a file says otherwise. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int frequency = 8;
    FILE *file = fopen("override", "r");
    if (file && (fscanf(file, "%d", &frequency) != 1 || fclose(file))) return 1;
    fprintf(stderr, "solving\n");
    while (access("go", F_OK)) usleep(10000); /* stands for the computing */
    printf("%d Hz\n", frequency);
}

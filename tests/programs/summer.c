/* Usage: summer PARAMETERS. Adds up the numbers in that file, in `model`, in `extra` if that is there, in the files of `shots`, in its
 * standard input, behind descriptor 3, and in a variable whose name it computes. Prints the sum and writes it to `result`. With a second argument it runs that. */
#include <dirent.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long number_in(const char *name) {
    long number = 0;
    FILE *file = fopen(name, "r");
    if (file && (fscanf(file, "%ld", &number) != 1 || fclose(file))) exit(3);
    return number;
}

int main(int argc, char **argv) {
    char name[300];
    long sum = 0;
    if (scanf("%ld", &sum) != 1 || (argc > 2 && system(argv[2]))) return 3;
    sum += number_in(argv[1]) + number_in("model") + number_in("extra");
    if (read(3, name, 1) != 1) return 3;
    sum += name[0] - '0';
    DIR *shots = opendir("shots");
    for (struct dirent *shot; (shot = readdir(shots));) {
        snprintf(name, sizeof name, "shots/%s", shot->d_name);
        if (shot->d_name[0] != '.') sum += number_in(name);
    }
    closedir(shots);
    snprintf(name, sizeof name, "ADDEND_%d", argc > 0);
    if (getenv(name)) sum += atol(getenv(name));
    FILE *result = fopen("result", "w");
    fputs("computing\n", stderr);
    return !result || fprintf(result, "%ld\n", sum) < 0 || fclose(result) || printf("the sum is %ld\n", sum) < 0;
}

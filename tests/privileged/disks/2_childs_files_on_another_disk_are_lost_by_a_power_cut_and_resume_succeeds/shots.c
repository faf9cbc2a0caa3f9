/* Writes each shot's image through a compressor, into the folder that it is given. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **words) {
    for (int shot = 0; shot < atoi(words[1]); shot++) {
        char command[4200];
        snprintf(command, sizeof command, "gzip > '%s/%d.gz'", words[2], shot);
        FILE *file = popen(command, "w");
        for (int row = 0; row < 100; row++) fprintf(file, "image of shot %d\n", shot);
        if (pclose(file)) return 1;
        printf("shot %d\n", shot), fflush(stdout);
        usleep(100000); /* stands for the computing */
    }
    return 0;
}

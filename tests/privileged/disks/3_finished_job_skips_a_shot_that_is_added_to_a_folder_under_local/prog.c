#include <glob.h>
#include <stdio.h>

int main(void) {
    glob_t shots;
    if (glob(SHOTS "/*", 0, NULL, &shots)) return 2;
    for (size_t i = 0; i < shots.gl_pathc; i++) {
        int number;
        FILE *shot = fopen(shots.gl_pathv[i], "r");
        if (!shot || fscanf(shot, "%d", &number) != 1) return 2;
        printf("shot %d\n", number);
        fclose(shot);
    }
}

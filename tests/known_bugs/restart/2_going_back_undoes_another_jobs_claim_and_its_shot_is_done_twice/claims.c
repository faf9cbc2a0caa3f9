/* Several copies share a list of shots. Whoever first makes a shot's claim, or takes its file, does it. */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    fputs("ready\n", stderr);
    while (access("start", F_OK)) usleep(1000);
    for (int shot = 0; shot < 200; shot++) {
        char name[99], taken[99];
        sprintf(name, "queue/%d", shot);
        sprintf(taken, "queue/%d.%s", shot, argv[2]);
        if (strcmp(argv[1], "rename") ? close(open(name, O_WRONLY | O_CREAT | O_EXCL, 0644)) : rename(name, taken)) continue;
        usleep(10000);
        printf("%d\n", shot);
    }
    fputs("through\n", stderr);
    while (access("go", F_OK)) usleep(10000);
}

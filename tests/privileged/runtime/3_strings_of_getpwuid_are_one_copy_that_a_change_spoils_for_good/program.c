#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <libgen.h>
#include <pwd.h>

int main(int argc, char **argv) {
    char *home = getpwuid(0)->pw_dir;
    printf("parent %s\n", dirname(argc > 2 ? strdup(home) : home));
    printf("home %s\n", getpwuid(0)->pw_dir);
}

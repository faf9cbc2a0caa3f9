/* Prints the first and the last letter of `model`, under a shared lock of `model.lock`. Between them it waits for SIGUSR1. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>

static volatile sig_atomic_t may_end;

static void note(int signal) { may_end = 1; }

int main(void) {
    signal(SIGUSR1, note);
    char first, last;
    int lock = open("model.lock", O_WRONLY | O_CREAT, 0600);
    int model = flock(lock, LOCK_SH) ? -1 : open("model", O_RDONLY);
    if (pread(model, &first, 1, 0) != 1) return 3;
    fputs("locked\n", stderr);
    while (!may_end) usleep(20000);
    if (pread(model, &last, 1, 8191) != 1) return 3;
    printf("%c%c\n", first, last);
}

/* Threads ask whether their errors go to a terminal, and set its modes, as glibc 2.42 does. */
#include "../threads/common.h"
#include <asm/termbits.h>
#include <errno.h>
#include <sys/ioctl.h>

static void *ask(void *unused) {
    struct termios2 settings = {0};
    CHECK(ioctl(2, TCGETS2, &settings) == -1 && errno == ENOTTY);
    CHECK(ioctl(2, TCSETSW2, &settings) == -1 && errno == ENOTTY);
    return NULL;
}

int main(void) { team(ask); }

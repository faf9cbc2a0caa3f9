/* Waits, and then asks for the job's status. */
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

int main(void) {
    fputs("ready\n", stderr);
    while (access("go", F_OK)) usleep(10000);
    struct sockaddr_un address = {AF_UNIX};
    const char *name = getenv("LOCKCLOCK_STATUS");
    strcpy(address.sun_path + 1, name);
    int failed = connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&address, offsetof(struct sockaddr_un, sun_path) + 1 + strlen(name));
    printf(failed ? "%m\n" : "connected\n");
}

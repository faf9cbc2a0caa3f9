/* Waits for the file "go", and then prints the start of what $LOCKCLOCK_STATUS says. */
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

int main(void) {
    fputs("ready\n", stderr);
    while (access("go", F_OK)) usleep(20000);
    const char *name = getenv("LOCKCLOCK_STATUS");
    struct sockaddr_un address = {AF_UNIX};
    strcpy(address.sun_path + 1, name);
    char answer[40] = "";
    int stream = socket(AF_UNIX, SOCK_STREAM, 0);
    if (!connect(stream, (void *)&address, offsetof(struct sockaddr_un, sun_path) + 1 + strlen(name)) && read(stream, answer, 39) > 0) puts(answer);
}

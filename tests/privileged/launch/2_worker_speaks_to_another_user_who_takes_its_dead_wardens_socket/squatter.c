/* Usage: squatter NAME. Takes that abstract socket as soon as it is free, and says if anyone speaks to it. */
#define _GNU_SOURCE
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

int main(int argc, char **argv) {
    struct sockaddr_un address = {AF_UNIX};
    int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    strcpy(address.sun_path + 1, argv[1]);
    puts("ready");
    fflush(stdout);
    while (bind(listener, (void *)&address, offsetof(struct sockaddr_un, sun_path) + 1 + strlen(argv[1]))) {}
    listen(listener, 64);
    for (;;) {
        char hello[64];
        struct ucred peer;
        int worker = accept(listener, NULL, NULL);
        getsockopt(worker, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer});
        if (read(worker, hello, sizeof hello) > 0) return printf("a worker of user %d spoke to user %d as its warden\n", peer.uid, getuid()) < 0;
    }
}

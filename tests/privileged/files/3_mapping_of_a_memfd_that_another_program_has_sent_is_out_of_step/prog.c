#include "common.h"
#include <sys/socket.h>
#include <sys/un.h>

int main(void) {
    int server = socket(AF_UNIX, SOCK_STREAM, 0);
    char turn, room[CMSG_SPACE(sizeof(int))];
    struct msghdr message = {.msg_iov = &(struct iovec){&turn, 1}, .msg_iovlen = 1, .msg_control = room, .msg_controllen = sizeof room};
    NEED(!connect(server, (struct sockaddr *)&(struct sockaddr_un){AF_UNIX, "socket"}, sizeof(struct sockaddr_un)) && recvmsg(server, &message, 0) == 1);
    int file = *(int *)CMSG_DATA(CMSG_FIRSTHDR(&message));
    volatile char *table = mmap(0, lseek(file, 0, SEEK_END), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int i = 0; i < 20; i++) NEED(++*table && write(server, &turn, 1) == 1 && read(server, &turn, 1) == 1);
    ANSWER(*table == 40, "both have counted to %d", *table);
}

// Pesters a job on loopback: replays its datagrams whole, cut short and damaged, sends garbage, and opens
// connections that stay idle or talk nonsense. It must run in the job's own network namespace, as its root.
#include <arpa/inet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { OWN_PORT = 9, DATAGRAMS = 6000, CONNECT_EVERY = 4, KEPT = 512, LARGEST = 2048, HANG_SECONDS = 240 };

typedef struct {
    struct sockaddr_in to;
    int length;
    unsigned char bytes[LARGEST];
} Datagram;

static int out;

static void send_first(int length, const Datagram *datagram) {
    sendto(out, datagram->bytes, length, 0, (const struct sockaddr *)&datagram->to, sizeof datagram->to);
}

static Datagram overhear(int ear) {
    for (;;) {
        struct {
            struct iphdr ip;
            struct udphdr udp;
            unsigned char bytes[LARGEST];
        } packet;
        int length = recv(ear, &packet, sizeof packet, 0) - sizeof packet.ip - sizeof packet.udp;
        if (length <= 0 || ntohs(packet.udp.source) == OWN_PORT || ntohl(packet.ip.daddr) >> 24 != 127) continue;
        Datagram datagram = {{AF_INET, packet.udp.dest, {packet.ip.daddr}}, length};
        memcpy(datagram.bytes, packet.bytes, length);
        return datagram;
    }
}

static void connect_and(int manner, const Datagram *datagram) {
    int stream = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(stream, (const struct sockaddr *)&datagram->to, sizeof datagram->to) || manner == 0) return;
    unsigned length = manner == 1 ? datagram->length : 0xFFFFFFFF;
    send(stream, &length, sizeof length, MSG_NOSIGNAL);
    send(stream, datagram->bytes, datagram->length, MSG_NOSIGNAL);
    close(stream);
}

int main(void) {
    static Datagram kept[KEPT];  // the first ones, with the handshakes among them
    int ear = socket(AF_INET, SOCK_RAW, IPPROTO_UDP);
    out = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in own = {AF_INET, htons(OWN_PORT)};
    if (ear < 0 || bind(out, (struct sockaddr *)&own, sizeof own)) return perror("pest"), 1;
    alarm(HANG_SECONDS);
    fclose(fopen("listening", "w"));

    for (int count = 0; count < DATAGRAMS; count++) {
        Datagram heard = overhear(ear);
        if (count < KEPT) kept[count] = heard;
        const Datagram *old = &kept[rand() % (count < KEPT ? count + 1 : KEPT)];
        send_first(old->length, old);
        send_first(heard.length, &heard);
        send_first(rand() % heard.length, &heard);
        if (count % CONNECT_EVERY == 0) connect_and(rand() % 3, &heard);
        heard.bytes[rand() % heard.length] ^= 1 << rand() % 8;
        send_first(heard.length, &heard);
        for (int index = rand() % 3; index < LARGEST; index++) heard.bytes[index] = rand();
        send_first(rand() % LARGEST, &heard);
    }
}

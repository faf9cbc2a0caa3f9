// The network's floor for an empty barrier between machines: its datagrams, and no other work.
//
//   cc -O2 -o barrier_floor barrier_floor.c
//   barrier_floor HOST_INDEX HOST,HOST,... [PORT]
//
// Start it on every host. The first prints the median time of each shape, in microseconds. A tree gathers arrivals at
// its root and sends the release back. In a butterfly every host tells each of its group, once for each digit of its
// number. Nothing is sent again, so a lost datagram ends the run.
#include "common.h"
#include <netdb.h>
#include <unistd.h>

enum { MAX_HOSTS = 1024, BARRIERS = 200, STAGES = 16 };

typedef struct { uint32_t barrier, stage; char rest[48]; } Message;

static int self, hosts, datagrams;
static struct sockaddr address[MAX_HOSTS];
static uint32_t barrier, heard[2][STAGES];

static void tell(int host, uint32_t stage) {
    sendto(datagrams, &(Message){barrier, stage}, sizeof(Message), 0, &address[host], sizeof *address);
}

static void await(uint32_t stage, uint32_t count) {
    for (Message message; heard[barrier % 2][stage] < count; heard[message.barrier % 2][message.stage]++)
        require(recv(datagrams, &message, sizeof message, 0) > 0 && message.stage < STAGES, "a datagram was lost, or foreign");
    heard[barrier % 2][stage] = 0;
}

static void tree_of(int size, int fan) {
    if (self >= size) return;
    int first = self * fan + 1, end = first + fan < size ? first + fan : size;
    await(0, end > first ? end - first : 0);
    if (self > 0) tell((self - 1) / fan, 0), await(1, 1);
    for (int child = first; child < end; child++) tell(child, 1);
}

static void pair(int fan) { tree_of(2, fan); }
static void tree(int fan) { tree_of(hosts, fan); }

static void butterfly(int radix) {
    for (int unit = 1, stage = 2; unit < hosts; unit *= radix, stage++) {
        int digit = self / unit % radix, others = 0;
        for (int step = 1; step < radix; step++) {
            int host = self + ((digit + step) % radix - digit) * unit;
            if (host < hosts) tell(host, stage), others++;
        }
        await(stage, others);
    }
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static void measure(const char *name, void (*shape)(int), int width) {
    double times[BARRIERS];
    for (int i = 0; i < BARRIERS; i++, barrier++) {
        double began = now();
        shape(width);
        times[i] = now() - began;
    }
    qsort(times, BARRIERS, sizeof *times, ascending);
    if (self == 0) printf("%s %d: %.0f\n", name, width, times[BARRIERS / 2] * 1e6);
}

int main(int argc, char **argv) {
    require(argc > 2, "give this host's index, and all the hosts");
    self = atoi(argv[1]);
    for (char *host; hosts < MAX_HOSTS && (host = strsep(&argv[2], ",")); hosts++) {
        struct addrinfo *found, hints = {.ai_family = AF_INET};
        require(!getaddrinfo(host, argc > 3 ? argv[3] : "9500", &hints, &found), "unknown host");
        address[hosts] = *found->ai_addr;
    }
    require(hosts > 1 && !(hosts & (hosts - 1)), "the number of hosts must be a power of two");
    datagrams = socket(AF_INET, SOCK_DGRAM, 0);
    setsockopt(datagrams, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){.tv_sec = 5}, sizeof(struct timeval));
    require(!bind(datagrams, &address[self], sizeof *address), "cannot listen");
    sleep(2);
    for (int width = hosts; width >= 2; width /= 2) measure("butterfly of radix", butterfly, width);
    for (int width = 4; width <= hosts; width *= 2) measure("tree of fan-out", tree, width);
    measure("round trip between hosts 0 and", pair, 1);
}

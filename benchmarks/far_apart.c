// Poses machines that are a given round trip apart, without root and without netem. Each has a network namespace with
// a TUN device, and this process carries their packets late. It suits counting round trips, and not bulk.
//
//   make build/far_apart
//   build/far_apart 64 1300 'lockclock run --hosts $HOSTS --host-index $MACHINE --key-file key -- ./program'
//
// The second argument is the round trip in microseconds. The exit status is that of machine 0's command.
#include "common.h"
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <sched.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

// Machine i is at 198.18.0.(i + 1). The packets that do not fit in the queue wait in the kernel's.
enum { MOST_MACHINES = 254, MTU = 9000, QUEUE = 1 << 14, LAST_BYTE_OF_DESTINATION = 19 };

static struct packet {
    double due;
    long length;
    unsigned char bytes[MTU];
} queue[QUEUE];
static long machines, head, tail;
static int devices[MOST_MACHINES];
static double one_way;

static void write_file(const char *path, const char *format, int id) {
    FILE *file = fopen(path, "w");
    require(file && fprintf(file, format, id) > 0 && !fclose(file), "cannot become root in a user namespace");
}

static void become_root(void) {
    int user = getuid(), group = getgid();
    require(!unshare(CLONE_NEWUSER), "user namespaces are not allowed here");
    write_file("/proc/self/setgroups", "deny", 0);
    write_file("/proc/self/uid_map", "0 %d 1", user);
    write_file("/proc/self/gid_map", "0 %d 1", group);
}

// Moves this process to a new machine, and gives a descriptor by which others can follow.
static int build_machine(long machine) {
    struct ifreq request = {.ifr_name = "eth0", .ifr_flags = IFF_TUN | IFF_NO_PI};
    char script[256];
    require(!unshare(CLONE_NEWNET), "cannot make a network namespace");
    devices[machine] = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
    require(!ioctl(devices[machine], TUNSETIFF, &request), "cannot make a TUN device");
    snprintf(script, sizeof script, "ip link set lo up && ip link set eth0 up mtu %d txqueuelen %d && "
             "ip address add 198.18.0.%ld/24 dev eth0", MTU, QUEUE, machine + 1);
    require(!system(script), "cannot set the device up");
    return open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC);
}

static pid_t start(long machine, int namespace, const char *command) {
    pid_t child = fork();
    if (child) return child;
    char number[24], hosts[MOST_MACHINES * 16], *end = hosts;
    for (long i = 0; i < machines; i++) end += sprintf(end, "%s198.18.0.%ld", i ? "," : "", i + 1);
    sprintf(number, "%ld", machine);
    require(!setenv("MACHINE", number, 1) && !setenv("HOSTS", hosts, 1) && !setns(namespace, 0), "cannot enter a machine");
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execl("/bin/sh", "sh", "-c", command, NULL);
    _exit(127);
}

static void take_packets(int device) {
    for (struct packet *next; tail - head < QUEUE; tail++) {
        next = &queue[tail % QUEUE];
        if ((next->length = read(device, next->bytes, MTU)) <= 0) return;
        next->due = now() + one_way;
    }
}

static void deliver_due_packets(void) {
    for (struct packet *first; head < tail && (first = &queue[head % QUEUE])->due <= now(); head++) {
        long to = first->bytes[LAST_BYTE_OF_DESTINATION] - 1, is_ipv4 = first->bytes[0] >> 4 == 4;
        if (is_ipv4 && 0 <= to && to < machines) (void)!write(devices[to], first->bytes, first->length);
    }
}

// It spins, since a timer would add its own delay.
static void *carry(void *nothing) {
    int poller = epoll_create1(EPOLL_CLOEXEC);
    for (long i = 0; i < machines; i++)
        epoll_ctl(poller, EPOLL_CTL_ADD, devices[i], &(struct epoll_event){EPOLLIN, {.fd = devices[i]}});
    for (struct epoll_event ready[MOST_MACHINES];; deliver_due_packets())
        for (int count = epoll_wait(poller, ready, MOST_MACHINES, head < tail ? 0 : -1), i = 0; i < count; i++)
            take_packets(ready[i].data.fd);
    return nothing;
}

int main(int argc, char **argv) {
    require(argc == 4, "usage: far_apart MACHINES ROUND_TRIP_US COMMAND");
    machines = atol(argv[1]), one_way = atol(argv[2]) / 2e6;
    require(0 < machines && machines <= MOST_MACHINES, "there can be 1 to 254 machines");
    int namespaces[MOST_MACHINES], status;
    pthread_t carrier;
    become_root();
    for (long i = 0; i < machines; i++) namespaces[i] = build_machine(i);
    for (long i = 1; i < machines; i++) start(i, namespaces[i], argv[3]);
    pid_t first = start(0, namespaces[0], argv[3]);
    require(!pthread_create(&carrier, NULL, carry, NULL), "no thread");
    waitpid(first, &status, 0);
    while (wait(NULL) > 0) continue;
    return WIFEXITED(status) ? WEXITSTATUS(status) : 1;
}

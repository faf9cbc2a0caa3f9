/* Ranks that talk by pipes and sockets: to each other, which must stop the job, and to other programs, which must not. */
#include "check.h"
#include <arpa/inet.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

static struct { long word; struct sockaddr_storage address; socklen_t length; } *shared;
static char byte;

static void begin(void) {
    shared = region("shared", sizeof *shared);
    mkfifo("pipe", 0600);
    byte = shared->word;
    BARRIER();
}

/* Rank 0 stores a word, and rank 1 prints it once it has been told. */
#define HAND_OVER(tell, hear)                                  \
    do {                                                       \
        BARRIER();                                             \
        if (rank == 0) shared->word = 42, (void)(tell);        \
        else (void)(hear), dprintf(1, "%ld\n", shared->word);  \
        BARRIER();                                             \
    } while (0)

static void by_read_and_write(void) {
    begin();
    int pipe = open("pipe", O_RDWR);
    HAND_OVER(!write(pipe, &byte, 1), !read(pipe, &byte, 1));
}

static void by_streams(void) {
    begin();
    FILE *pipe = fopen("pipe", rank ? "r" : "w");
    HAND_OVER((fputc(0, pipe), fflush(pipe)), fgetc(pipe));
}

static void by_streams_from_before_the_region(void) {
    mkfifo("pipe", 0600);
    FILE *pipe = fopen("pipe", "r+");
    begin();
    HAND_OVER((fputc(0, pipe), fflush(pipe)), fgetc(pipe));
}

static void by_opening(void) {
    begin();
    HAND_OVER(open("pipe", O_WRONLY), open("pipe", O_RDONLY));
}

/* Binds a socket to an address that the kernel chooses, and leaves that in the region. */
static int bound(int family, int type) {
    int server = socket(family, type, 0);
    struct sockaddr_in any = {.sin_family = family, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    OK(bind(server, (void *)&any, family == AF_UNIX ? sizeof any.sin_family : sizeof any));
    shared->length = sizeof shared->address;
    OK(getsockname(server, (void *)&shared->address, &shared->length));
    if (type == SOCK_STREAM) OK(listen(server, ranks));
    return server;
}

static int connected(int family, int type) {
    int client = socket(family, type, 0);
    OK(connect(client, (void *)&shared->address, shared->length));
    return client;
}

static void by_socket(int family, int type) {
    begin();
    int end = rank ? bound(family, type) : -1;
    BARRIER();
    if (type == SOCK_STREAM) end = rank ? accept(end, NULL, NULL) : connected(family, type);
    else if (rank == 0) end = socket(family, type, 0);
    void *to = type == SOCK_STREAM ? NULL : &shared->address;
    HAND_OVER(sendto(end, &byte, 1, 0, to, to ? shared->length : 0), recv(end, &byte, 1, 0));
}

static void by_tcp(void) { by_socket(AF_INET, SOCK_STREAM); }
static void by_udp(void) { by_socket(AF_INET, SOCK_DGRAM); }
static void by_local_stream(void) { by_socket(AF_UNIX, SOCK_STREAM); }
static void by_local_datagram(void) { by_socket(AF_UNIX, SOCK_DGRAM); }

static pid_t node;

static void *wake_the_node(void *nothing) {
    usleep(300000);
    kill(node, SIGCONT);
    return nothing;
}

/* Has this rank's node stand still for a while, so that it is the last to hear of the job's end. */
static void delay_the_node(void) {
    pthread_t thread;
    node = getenv("NODE") ? atoi(getenv("NODE")) : getppid();
    OK(kill(node, SIGSTOP));
    OK(pthread_create(&thread, NULL, wake_the_node, NULL));
}

/* Rank 1 is known to listen, and must not be woken by the death of rank 0. */
static void by_tcp_to_a_slow_node(void) {
    begin();
    int end = rank ? bound(AF_INET, SOCK_STREAM) : -1;
    BARRIER();
    end = rank ? accept(end, NULL, NULL) : connected(AF_INET, SOCK_STREAM);
    byte = shared->word;
    if (rank == 0) {
        while (access("listens", F_OK)) usleep(1000);
        shared->word = 42, send(end, &byte, 1, 0);
    } else {
        CHECK(write(1, "", 0) == 0 && recv(end, &byte, 1, MSG_DONTWAIT) < 0);
        delay_the_node();
        OK(mkdir("listens", 0700));
        recv(end, &byte, 1, 0), dprintf(1, "%ld\n", shared->word);
    }
    BARRIER();
}

/* Rank 0 must not be let through by an opening that the registry has yet to hear of. The size chooses the function. */
static void by_opening_from_a_slow_node(void) {
    begin();
    CHECK(write(1, "", 0) == 0);
    BARRIER();
    if (rank == 1) shared->word = 42, delay_the_node();
    if (rank == 0) (void)open("pipe", O_RDONLY), dprintf(1, "%ld\n", shared->word);
    else if (size == 0) open("pipe", O_WRONLY);
    else if (size == 1) fopen("pipe", "w");
    else if (size == 2) openat(open(".", O_RDONLY), "pipe", O_WRONLY);
    else creat("pipe", 0600);
    BARRIER();
}

/* Rank 0 never writes, and rank 1 waits for the end of its input. The size chooses how that comes. */
static void by_closing(void) {
    begin();
    int pipe = open("pipe", rank ? O_RDONLY : O_RDWR);
    HAND_OVER(size == 0 ? close(pipe) : size == 1 ? dup2(2, pipe) : (exit(0), 0), !read(pipe, &byte, 1));
}

static void by_closing_one_from_before_the_region(void) {
    mkfifo("pipe", 0600);
    int pipe = syscall(SYS_open, "pipe", rank ? O_RDONLY : size ? O_WRONLY : O_RDWR);
    begin();
    HAND_OVER(dup2(2, pipe), !read(pipe, &byte, 1));
}

static void by_shutting_down(void) {
    begin();
    int end = rank ? bound(AF_INET, SOCK_STREAM) : -1;
    BARRIER();
    end = rank ? accept(end, NULL, NULL) : connected(AF_INET, SOCK_STREAM);
    HAND_OVER(shutdown(end, SHUT_WR), recv(end, &byte, 1, 0));
}

/* Every rank opens the pipe both ways, as Fortran does, and only rank 0's child reads it. */
static void to_a_logger(void) {
    begin();
    int pipe = open("pipe", O_RDWR);
    FILE *log = fopen("pipe", "w");
    EQUAL(write(pipe, "a", 1), 1);
    fputc('b', log);
    OK(fclose(log));
    BARRIER();
    char command[64];
    sprintf(command, "head -c %d pipe >/dev/null", 2 * ranks);
    if (rank == 0) OK(system(command));
    BARRIER();
    OK(close(pipe));
}

static void from_a_queue(void) {
    begin();
    int pipe = open("pipe", O_RDWR);
    OK(system("printf a >pipe"));
    EQUAL(read(pipe, &byte, 1), 1);
    BARRIER();
}

/* The server is a child of rank 0's, and echoes a byte to each rank. */
static void to_a_server(void) {
    begin();
    int server = rank ? -1 : bound(size ? AF_UNIX : AF_INET, SOCK_STREAM), status;
    if (rank == 0 && !fork()) {
        for (int left = ranks, end; left--; close(end)) {
            if (read(end = accept(server, NULL, NULL), &byte, 1) != 1 || write(end, &byte, 1) != 1) _exit(1);
        }
        _exit(0);
    }
    if (rank == 0) OK(close(server));
    BARRIER();
    int client = connected(size ? AF_UNIX : AF_INET, SOCK_STREAM);
    EQUAL(write(client, "a", 1), 1);
    EQUAL(read(client, &byte, 1), 1);
    OK(close(client));
    if (rank == 0) CHECK(wait(&status) > 0 && status == 0);
}

static void *log_a_line(void *pipe) {
    usleep(100000);
    EQUAL(write((long)pipe, "a", 1), 1);
    OK(mkdir("logged", 0700));
    return NULL;
}

/* Rank 1 comes to the barrier only after a second thread of rank 0's has logged. */
static void while_another_thread_waits(void) {
    begin();
    pthread_t thread;
    if (rank == 0) OK(pthread_create(&thread, NULL, log_a_line, (void *)(long)open("pipe", O_RDWR)));
    else while (access("logged", F_OK)) usleep(1000);
    BARRIER();
    if (rank == 0) OK(pthread_join(thread, NULL));
}

MAIN(CASE(by_read_and_write), CASE(by_streams), CASE(by_streams_from_before_the_region), CASE(by_opening), CASE(by_tcp),
     CASE(by_udp), CASE(by_local_stream), CASE(by_local_datagram), CASE(to_a_logger), CASE(from_a_queue), CASE(to_a_server),
     CASE(while_another_thread_waits), CASE(by_tcp_to_a_slow_node), CASE(by_opening_from_a_slow_node), CASE(by_closing),
     CASE(by_closing_one_from_before_the_region), CASE(by_shutting_down))

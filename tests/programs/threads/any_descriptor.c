/* A descriptor works from any thread, whatever the thread that opened it is doing. */
#include "common.h"
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <spawn.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/wait.h>

enum { RECORDS = 40, LARGE = 3 << 20 };
static pthread_barrier_t barrier;
static int file, ends[2], replies[2];
static long message[2048];

static void *append(void *number) {
    for (long i = 0; i < RECORDS; i++) {
        long record[2] = {(long)number, i};
        struct iovec halves[2] = {{record, 8}, {record + 1, 8}};
        CHECK((i % 2 ? write(file, record, 16) : writev(file, halves, 2)) == 16);
    }
    return NULL;
}

static void *take(void *unused) {
    long record[2], sum = 0;
    struct iovec halves[2] = {{record, 8}, {record + 1, 8}};
    while (readv(file, halves, 2) == 16) sum += 1000 * record[0] + record[1];
    return (void *)sum;
}

/* There is one offset, so no record is overwritten, and none is read twice. */
static void one_offset(void) {
    pthread_t threads[TEAM];
    long sum = 0;
    CHECK((file = open("records", O_RDWR | O_CREAT | O_TRUNC, 0600)) >= 0);
    team(append);
    CHECK(lseek(file, 0, SEEK_CUR) == TEAM * RECORDS * 16 && lseek(file, 0, SEEK_SET) == 0);
    for (int i = 0; i < TEAM; i++) threads[i] = start(take, NULL);
    for (int i = 0; i < TEAM; i++) sum += (long)finish(threads[i]);
    printf("sum %ld\n", sum);
}

static void *transfer_large(void *unused) {
    char *out = malloc(LARGE), *in = calloc(LARGE, 2);
    struct stat status;
    for (int i = 0; i < LARGE; i++) out[i] = i % 251;
    CHECK(pwrite(file, out, LARGE, 5) == LARGE && fstat(file, &status) == 0 && status.st_size == LARGE + 5);
    CHECK(pread(file, in, 2 * LARGE, 5) == LARGE && memcmp(in, out, LARGE) == 0);
    CHECK(lseek(file, -1, SEEK_SET) == -1 && errno == EINVAL);
    int copy = dup(file);
    CHECK(copy > 2 && lseek(copy, 7, SEEK_SET) == 7 && lseek(file, 0, SEEK_CUR) == 7 && close(copy) == 0);
    CHECK(close(file) == 0 && close(file) == -1 && errno == EBADF);
    return unused;
}

static void *open_and_end(void *unused) { return (void *)(long)open("large", O_RDWR | O_CREAT | O_TRUNC, 0600); }

/* The numbers come back too, or they would climb to the limit. */
static void owner_has_ended(void) {
    int first = 0;
    for (int round = 0; round < 3; round++) {
        file = (long)finish(start(open_and_end, NULL));
        if (round == 0) first = file;
        CHECK(file >= 0 && file <= first + 1);
        finish(start(transfer_large, NULL));
    }
}

static void *open_and_compute(void *unused) {
    CHECK(pipe(ends) == 0 && pipe(replies) == 0);
    pthread_barrier_wait(&barrier);
    for (clock_t begun = clock(); clock() - begun < CLOCKS_PER_SEC / 20;) {}
    pthread_barrier_wait(&barrier);
    return unused;
}

static void *answer(void *unused) {
    for (char round; read(ends[0], &round, 1) == 1;) {
        CHECK(message[0] == round && message[2047] == round);
        message[1000] = -round;
        CHECK(write(replies[1], &round, 1) == 1);
    }
    return unused;
}

/* The data stays in memory, and only a pipe says that it is there. */
static void hand_over(void) {
    pthread_t answerer = start(answer, NULL);
    for (char round = 1, heard; round < 40; round++) {
        message[0] = message[2047] = round;
        CHECK(write(ends[1], &round, 1) == 1 && read(replies[0], &heard, 1) == 1 && message[1000] == -round);
    }
    CHECK(close(ends[1]) == 0);
    finish(answerer);
}

static void pipes(void) {
    CHECK(pipe(ends) == 0 && pipe(replies) == 0);
    hand_over();
    pthread_t owner = start(open_and_compute, NULL);
    pthread_barrier_wait(&barrier);
    hand_over();
    pthread_barrier_wait(&barrier);
    finish(owner);
}

static void *wait_for_both(void *unused) {
    int own = eventfd(0, 0);
    struct pollfd both[2] = {{own, POLLIN}, {ends[0], POLLIN}};
    fd_set readable;
    CHECK(poll(both, 2, 20) == 0);
    pthread_barrier_wait(&barrier);
    CHECK(poll(both, 2, -1) == 1 && both[0].revents == 0 && both[1].revents == POLLIN);
    FD_ZERO(&readable);
    FD_SET(own, &readable), FD_SET(ends[0], &readable);
    CHECK(select(FD_SETSIZE, &readable, NULL, NULL, NULL) == 1 && FD_ISSET(ends[0], &readable));
    CHECK(!FD_ISSET(own, &readable) && eventfd_write(own, 1) == 0 && poll(both, 2, -1) == 2);
    return unused;
}

static void polling(void) {
    CHECK(pipe(ends) == 0);
    pthread_t waiter = start(wait_for_both, NULL);
    pthread_barrier_wait(&barrier);
    CHECK(usleep(20000) == 0 && write(ends[1], "x", 1) == 1);
    finish(waiter);
}

static struct sockaddr_un address = {AF_UNIX, "socket"};

static void *listen_and_end(void *unused) {
    unlink(address.sun_path);
    CHECK((file = socket(AF_UNIX, SOCK_STREAM, 0)) >= 0 && bind(file, (void *)&address, sizeof address) == 0);
    CHECK(listen(file, TEAM) == 0);
    return unused;
}

static void *serve(void *unused) {
    char word[4];
    int client = accept(file, NULL, NULL);
    CHECK(client >= 0 && recv(client, word, 4, MSG_WAITALL) == 4 && send(client, word, 4, 0) == 4);
    CHECK(close(client) == 0);
    return unused;
}

static void sockets(void) {
    pthread_t servers[TEAM];
    char word[4];
    finish(start(listen_and_end, NULL));
    for (int i = 0; i < TEAM; i++) servers[i] = start(serve, NULL);
    for (int i = 0; i < TEAM; i++) {
        int server = socket(AF_UNIX, SOCK_STREAM, 0);
        CHECK(connect(server, (void *)&address, sizeof address) == 0 && write(server, "echo", 4) == 4);
        CHECK(read(server, word, 4) == 4 && memcmp(word, "echo", 4) == 0);
    }
    for (int i = 0; i < TEAM; i++) finish(servers[i]);
}

static void *map_slice(void *number) {
    char *slice = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 4096 * (long)number), byte;
    CHECK(slice != MAP_FAILED);
    slice[0] = 'a' + (long)number;
    CHECK(pread(file, &byte, 1, 4096 * (long)number) == 1 && byte == slice[0]);
    CHECK(pwrite(file, "!", 1, 4096 * (long)number + 1) == 1 && slice[1] == '!' && munmap(slice, 4096) == 0);
    return NULL;
}

static void mappings(void) {
    int other = open("other", O_RDWR | O_CREAT | O_TRUNC, 0600);
    CHECK((file = open("mapped", O_RDWR | O_CREAT | O_TRUNC, 0600)) >= 0 && ftruncate(file, TEAM * 4096) == 0);
    team(map_slice);
    char *whole = mmap(NULL, TEAM * 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int i = 0; i < TEAM; i++) puts(whole + 4096 * i);
    whole[100] = 'k';
    CHECK(pwrite(other, "sent", 4, 0) == 4 && sendfile(file, other, NULL, 4) == 4 && puts(whole) > 0);
    CHECK(copy_file_range(other, &(off_t){1}, file, &(off_t){0}, 3, 0) == 3 && puts(whole) > 0 && whole[100] == 'k');
}

static void *print_twice(void *unused) {
    puts("to the job");
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    puts("to the file");
    return unused;
}

static void redirection(void) {
    char text[32] = {0};
    pthread_t printer = start(print_twice, NULL);
    pthread_barrier_wait(&barrier);
    int job = dup(1);
    CHECK(fflush(stdout) == 0 && (file = open("output", O_RDWR | O_CREAT | O_TRUNC, 0600)) >= 0 && dup2(file, 1) == 1);
    pthread_barrier_wait(&barrier);
    finish(printer);
    CHECK(fflush(stdout) == 0 && dup2(job, 1) == 1 && pread(file, text, 31, 0) > 0);
    printf("the file has: %s", text);
}

static void *start_child(void *command) {
    pid_t child;
    CHECK(posix_spawn(&child, "/bin/sh", NULL, NULL, (char *[]){"sh", "-c", command, NULL}, environ) == 0);
    return (void *)(long)child;
}

static void children(void) {
    int status;
    pid_t sleeper = (long)finish(start(start_child, "exec sleep 100"));
    CHECK(kill(sleeper, SIGTERM) == 0 && waitpid(sleeper, &status, 0) == sleeper && WTERMSIG(status) == SIGTERM);
    finish(start(start_child, "exit 7"));
    CHECK(wait(&status) > 0 && WEXITSTATUS(status) == 7 && wait(NULL) == -1 && errno == ECHILD);
}

static void *write_to_nobody(void *unused) { return write(ends[1], "x", 1) ? unused : NULL; }

static void broken_pipe(void) {
    CHECK(pipe(ends) == 0 && close(ends[0]) == 0);
    finish(start(write_to_nobody, NULL));
}

int main(int argc, char **argv) {
    pthread_barrier_init(&barrier, NULL, 2);
    if (argc > 1) return broken_pipe(), 0;
    one_offset(), owner_has_ended(), pipes(), polling(), sockets(), mappings(), redirection(), children();
}

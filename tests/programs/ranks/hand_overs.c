/* Two ranks hand a region's data over by other means than the job's. */
#include "check.h"
#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

static int ends[2];
static FILE *stream;
static pid_t *processes;
static sigset_t user_signal;

static void by_write(void) {
    char byte = 0;
    EQUAL(rank ? read(ends[0], &byte, 1) : write(ends[0], &byte, 1), 1);
}

static void by_syscall(void) {
    char byte = 0;
    EQUAL(syscall(rank ? SYS_read : SYS_write, ends[0], &byte, 1), 1);
}

static void by_a_stream(void) {
    int number;
    if (rank) EQUAL(fscanf(stream, "%d", &number), 1);
    else CHECK(fprintf(stream, "%d\n", ranks) > 0);
}

static void by_a_hang_up(void) {
    if (rank) EQUAL(poll(&(struct pollfd){ends[0]}, 1, -1), 1);
    else OK(fclose(stream));
}

static void by_a_datagram(void) {
    struct sockaddr_un name = {AF_UNIX, "socket"};
    char byte = 0;
    EQUAL(rank ? recv(ends[1], &byte, 1, 0) : sendto(ends[1], &byte, 1, 0, (void *)&name, sizeof name), 1);
}

static void by_a_signal(void) {
    int number;
    OK(rank ? sigwait(&user_signal, &number) : kill(processes[1], SIGWINCH));
}

static volatile sig_atomic_t is_told;

static void note_signal(int number) { is_told = 1; }

/* The reader makes no call that could bring news. */
static void by_a_handler(void) {
    if (rank) while (!is_told) {}
    else OK(kill(processes[1], SIGRTMIN));
}

static void by_a_new_file(void) {
    if (rank) while (access("new", F_OK)) usleep(1000);
    else CHECK(fopen("new", "w"));
}

static void by_its_length(void) {
    struct stat about = {0};
    if (rank) while (OK(stat("new", &about)), !about.st_size) usleep(1000);
    else OK(truncate("new", 1));
}

static void by_a_removal(void) {
    if (rank) for (int file; (file = open("new", O_RDONLY)) >= 0; usleep(1000)) close(file);
    else OK(rename("new", "old"));
    if (rank) EQUAL(errno, ENOENT);
}

static void *hand_over(void *unused) {
    void (*ways[])(void) = {by_write, by_syscall, by_a_stream, by_a_hang_up, by_a_datagram, by_a_signal, by_a_handler, by_a_new_file, by_its_length, by_a_removal};
    pthread_mutex_t *mutexes = region("mutexes", 2 * sizeof *mutexes);
    volatile long *words = region("words", 4 * PAGE), *locked = words + PAGE / 4;
    for (long way = 0; way < (long)(sizeof ways / sizeof *ways); way++) {
        BARRIER();
        EQUAL(*words, way), EQUAL(*locked, way);
        BARRIER();
        /* The reader is left with a private copy of that page. */
        OK(pthread_mutex_lock(&mutexes[rank])), locked[rank]++, OK(pthread_mutex_unlock(&mutexes[rank]));
        if (rank == 0) ++*words;
        ways[way]();
        EQUAL(*words, way + 1), EQUAL(*locked, way + 1);
    }
    return unused;
}

/* With a size, a second thread does it. */
static void by_pipes_sockets_signals_and_files(void) {
    struct sockaddr_un name = {AF_UNIX, "socket"};
    processes = region("processes", 2 * sizeof *processes);
    processes[rank] = getpid();
    sigaddset(&user_signal, SIGWINCH), OK(sigprocmask(SIG_BLOCK, &user_signal, NULL));
    signal(SIGRTMIN, note_signal);
    mkfifo("pipe", 0600);
    CHECK((ends[0] = open("pipe", rank ? O_RDONLY : O_WRONLY)) >= 0);
    CHECK(stream = fdopen(ends[0], rank ? "r" : "w"));
    setlinebuf(stream);
    CHECK((ends[1] = socket(AF_UNIX, SOCK_DGRAM, 0)) >= 0);
    if (rank) OK(bind(ends[1], (void *)&name, sizeof name));
    pthread_t thread;
    if (size) OK(pthread_create(&thread, NULL, hand_over, NULL)), OK(pthread_join(thread, NULL));
    else hand_over(NULL);
}

/* With a size, the child is of `vfork`. Rank 0 does nothing else that publishes until rank 1 has looked. */
static void by_a_child(void) {
    volatile long *word = region("word", sizeof *word);
    for (long round = 1; round <= 5; round++) {
        EQUAL(*word, round - 1);
        BARRIER();
        if (rank == 0) {
            *word = round;
            if (!(size ? vfork() : fork())) execlp("mkdir", "mkdir", "stored", NULL), _exit(1);
            CHECK(wait(NULL) > 0);
            while (!access("stored", F_OK)) usleep(1000);
        } else {
            while (access("stored", F_OK)) usleep(1000);
            EQUAL(*word, round);
            OK(rmdir("stored"));
        }
    }
}

/* Rank 1 never opens the log. */
static void by_a_logs_length(void) {
    volatile long *word = region("word", sizeof *word);
    if (rank == 0) CHECK(stream = fopen("log", "w"));
    for (long round = 1; round <= 5; round++) {
        EQUAL(*word, round - 1);
        BARRIER();
        if (rank == 0) {
            *word = round;
            fputc('\n', stream), OK(fflush(stream));
            while (access("seen", F_OK)) usleep(1000);
            OK(rmdir("seen"));
        } else {
            for (struct stat about; OK(stat("log", &about)), about.st_size < round;) usleep(1000);
            EQUAL(*word, round);
            OK(mkdir("seen", 0700));
        }
    }
}

/* With a size, the job is one that ends with any of its ranks. The log then saves the section so far, which the exit leaves locked. */
static void an_exit_after_a_line_to_a_log(void) {
    struct { pthread_mutex_t mutex; long half; } *shared = region("shared", sizeof *shared);
    if (rank == 0) {
        OK(pthread_mutex_lock(&shared->mutex));
        shared->half = 1;
        FILE *log = fopen("log", "w");
        CHECK(log), fputs("halfway\n", log), OK(fclose(log));
        return;
    }
    while (access("log", F_OK)) usleep(1000);
    if (size) {
        lockclock_barrier();
        EQUAL(pthread_mutex_trylock(&shared->mutex), EBUSY), EQUAL(shared->half, 1);
        return;
    }
    OK(pthread_mutex_lock(&shared->mutex));
    EQUAL(shared->half, 0);
    OK(pthread_mutex_unlock(&shared->mutex));
}

MAIN(CASE(by_pipes_sockets_signals_and_files), CASE(by_a_child), CASE(by_a_logs_length), CASE(an_exit_after_a_line_to_a_log))

/* System calls and streams whose buffers lie in shared memory, on pages that are absent or closed. */
#include "check.h"
#include <aio.h>
#include <semaphore.h>
#include <signal.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/uio.h>

enum { LARGE = MEGABYTE + 3 * PAGE + 17, SMALL = 5 * PAGE + 3, MARGIN = 100 };
enum { PLAIN, AT_OFFSET, VECTORS, VECTORS_AT_OFFSET, STREAM, UNLOCKED_STREAM, SOCKET, ADDRESSED, MESSAGE, WAYS };

static unsigned char pattern(int way, long i) { return 1 + (i * (way + 3) + i / 251) % 255; }

/* Sends `count` bytes from one shared buffer to another through the kernel, and offers room for more. */
static void pass_through_file(int way, unsigned char *from, unsigned char *to, size_t count) {
    struct iovec out[] = {{from, 5}, {from + 5, count - 5}}, in[] = {{to, PAGE}, {to + PAGE, count - PAGE + 9}};
    FILE *stream = tmpfile();
    int fd = fileno(stream);
    EQUAL(way == PLAIN               ? write(fd, from, count)
          : way == AT_OFFSET         ? pwrite(fd, from, count, 0)
          : way == VECTORS           ? writev(fd, out, 2)
          : way == VECTORS_AT_OFFSET ? pwritev(fd, out, 2, 0)
          : way == STREAM            ? (ssize_t)fwrite(from, 1, count, stream)
                                     : (ssize_t)(fwrite_unlocked(from, count, 1, stream) * count),
          count);
    rewind(stream);
    lseek(fd, 0, SEEK_SET);
    /* The last of these reads most of one item, and so returns 0. */
    EQUAL(way == PLAIN               ? read(fd, to, count + 9)
          : way == AT_OFFSET         ? pread(fd, to, count + 9, 0)
          : way == VECTORS           ? readv(fd, in, 2)
          : way == VECTORS_AT_OFFSET ? preadv(fd, in, 2, 0)
          : way == STREAM            ? (ssize_t)fread(to, 1, count + 9, stream)
                                     : (ssize_t)(fread_unlocked(to, count + 9, 1, stream) + count),
          count);
    OK(fclose(stream));
}

static void pass_through_socket(int way, unsigned char *from, unsigned char *to, size_t count) {
    struct iovec out = {from, count}, in = {to, count + 9};
    struct msghdr sent = {.msg_iov = &out, .msg_iovlen = 1}, received = {.msg_iov = &in, .msg_iovlen = 1};
    int ends[2];
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends));
    EQUAL(way == SOCKET      ? send(ends[0], from, count, 0)
          : way == ADDRESSED ? sendto(ends[0], from, count, 0, NULL, 0)
                             : sendmsg(ends[0], &sent, 0),
          count);
    EQUAL(way == SOCKET      ? recv(ends[1], to, count + 9, 0)
          : way == ADDRESSED ? recvfrom(ends[1], to, count + 9, 0, NULL, NULL)
                             : recvmsg(ends[1], &received, 0),
          count);
}

/* One rank fills a buffer, a second passes it on, under a mutex every other time, and all check the copy. */
static void move_whole_buffers(void) {
    struct { unsigned char from[LARGE], before[MARGIN], to[LARGE + MARGIN]; } *all = region("all", WAYS * sizeof *all);
    pthread_mutex_t *mutex = region("mutex", sizeof *mutex);
    for (int way = 0; way < WAYS; way++, all++) {
        long count = way < SOCKET ? LARGE : SMALL;
        for (long i = 0; rank == way % ranks && i < count; i++) all->from[i] = pattern(way, i);
        BARRIER();
        if (rank == (way + 1) % ranks) {
            if (way % 2) OK(pthread_mutex_lock(mutex));
            EQUAL(all->to[2 * PAGE], 0);
            (way < SOCKET ? pass_through_file : pass_through_socket)(way, all->from, all->to, count);
            if (way % 2) OK(pthread_mutex_unlock(mutex));
        }
        BARRIER();
        for (long i = 0; i < count; i++) EQUAL(all->to[i], pattern(way, i));
        for (int i = 0; i < MARGIN; i++) EQUAL(all->before[i] | all->to[count + i], 0);
    }
}

static void take_paths_and_give_results(void) {
    enum { LINE = 40 * PAGE };
    struct {
        _Alignas(PAGE) char path[32];
        _Alignas(PAGE) char line[LINE];
        _Alignas(PAGE) struct stat found;
        _Alignas(PAGE) long random[4];
        _Alignas(PAGE) char buffer[BUFSIZ];
    } *all = region("all", sizeof *all);
    if (rank == 0) {
        strcpy(all->path, "named in shared memory");
        memset(all->line, 'x', LINE - 1);
    }
    BARRIER();
    if (rank == 1) {
        FILE *stream = fopen(all->path, "w");
        CHECK(stream);
        OK(setvbuf(stream, all->buffer, _IOFBF, BUFSIZ));
        CHECK(fputs(all->line, stream) >= 0);
        EQUAL(fprintf(stream, "%s", all->line), LINE - 1);
        OK(fclose(stream));
    }
    BARRIER();
    if (rank == 2) {
        OK(stat(all->path, &all->found));
        OK(close(open(all->path, O_RDONLY)));
        OK(unlink(all->path));
        EQUAL(getrandom(all->random, sizeof all->random, 0), sizeof all->random);
        EQUAL(read(-1, all->buffer, 1), -1);
        EQUAL(errno, EBADF);
    }
    BARRIER();
    EQUAL(all->found.st_size, 2 * (LINE - 1));
    CHECK(all->random[0] || all->random[3]);
}

/* Each result goes to a page that the rank has not touched. */
static void rarer_calls_reach_a_region(void) {
    char(*pages)[MEGABYTE] = region("pages", 8 * MEGABYTE);
    struct sysinfo *system = (void *)pages[0];
    struct rlimit *limit = (void *)pages[1], own_limit;
    struct pollfd *polled = (void *)pages[2];
    cpu_set_t *cores = (void *)pages[3];
    if (rank == 0) *polled = (struct pollfd){STDOUT_FILENO, POLLOUT}, memset(cores, 0xFF, sizeof *cores);
    BARRIER();
    if (rank == 1) {
        OK(sysinfo(system));
        OK(getrlimit(RLIMIT_CPU, limit));
        EQUAL(poll(polled, 1, -1), 1);
        OK(sched_getaffinity(0, sizeof *cores, cores));
        CHECK(syscall(SYS_getdents64, open("/", O_RDONLY), pages[4], PAGE) > 0);
        EQUAL(syscall(SYS_getdents64, -1, pages[5], PAGE), -1);
        EQUAL(errno, EBADF);
        EQUAL(syscall(SYS_getpid), getpid());
    }
    BARRIER();
    OK(getrlimit(RLIMIT_CPU, &own_limit));
    CHECK(system->totalram > 0 && limit->rlim_max == own_limit.rlim_max && polled->revents == POLLOUT);
    CHECK(CPU_COUNT(cores) > 0 && CPU_COUNT(cores) < CPU_SETSIZE);
    CHECK(memchr(pages[4], '.', PAGE));
}

/* As C++'s `wait` does. Its `notify_all` wakes nobody in another process. */
static void a_futex_in_a_region_may_be_awaited(void) {
    int *flag = region("flag", sizeof *flag);
    EQUAL(syscall(SYS_futex, flag, FUTEX_WAIT_PRIVATE, 1, NULL), -1);
    EQUAL(errno, EAGAIN);
    EQUAL(syscall(SYS_futex, flag, FUTEX_WAIT_PRIVATE, 0, &(struct timespec){.tv_nsec = 5000000}), -1);
    EQUAL(errno, ETIMEDOUT);
    BARRIER();
    if (rank == 0) usleep(100000), __atomic_exchange_n(flag, 1, __ATOMIC_SEQ_CST);
    while (!__atomic_load_n(flag, __ATOMIC_ACQUIRE)) CHECK(!syscall(SYS_futex, flag, FUTEX_WAIT_PRIVATE, 0, NULL) || errno == EAGAIN);
}

static void *poll_for_ever(void *polled) { return poll(polled, 1, -1), NULL; }

static void ignore(int signal) { (void)signal; }

static void a_wait_on_a_region_may_be_called_off(void) {
    struct pollfd *polled = region("polled", sizeof *polled);
    int *flag = region("flag", sizeof *flag);
    pthread_t thread;
    void *result;
    if (rank == 0) {
        polled->fd = -1;
        OK(pthread_create(&thread, NULL, poll_for_ever, polled));
        usleep(50000);
        OK(pthread_cancel(thread));
        OK(pthread_join(thread, &result));
        CHECK(result == PTHREAD_CANCELED);
    }
    BARRIER();
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL));
    ualarm(20000, 20000);
    EQUAL(syscall(SYS_futex, flag, FUTEX_WAIT_PRIVATE, 0, &(struct timespec){.tv_sec = 3600}), -1);
    EQUAL(errno, EINTR);
    ualarm(0, 0);
}

/* The text is longer than the cache, so its first pages are gone when its end has been found. */
static void print_a_long_text(void) {
    enum { BYTES = 24 * MEGABYTE };
    char *text = region("text", BYTES + 1), end[16] = "";
    if (rank == 1) memset(text, 'x', BYTES);
    BARRIER();
    if (rank != 0) return;
    FILE *stream = tmpfile();
    EQUAL(fprintf(stream, "%s %d", text, 1), BYTES + 2);
    OK(fflush(stream));
    extern int __dprintf_chk(int, int, const char *, ...);
    EQUAL(__dprintf_chk(fileno(stream), 1, "%s %.1f", text, 2.5), BYTES + 4);
    EQUAL(pread(fileno(stream), end, sizeof end - 1, 2 * BYTES + 1), 5);
    OK(strcmp(end, "x 2.5"));
    int (*volatile unchecked)(int, const char *, ...) = dprintf;
    EQUAL(unchecked(fileno(stream), "%s %.1f", text, 3.5), BYTES + 4);
    EQUAL(unchecked(fileno(stream), "%d", 7), 1);
    EQUAL(pread(fileno(stream), end, sizeof end - 1, 3 * BYTES + 5), 6);
    OK(strcmp(end, "x 3.57"));
}

static long await_request(struct aiocb *request) {
    while (aio_error(request) == EINPROGRESS) aio_suspend(&(const struct aiocb *){request}, 1, NULL);
    return aio_error(request) ? -aio_error(request) : aio_return(request);
}

static void asynchronous_requests_reach_a_region(void) {
    char (*parts)[MEGABYTE] = region("parts", 4 * MEGABYTE), head[] = "head", again[4];
    if (rank == 1) memset(parts[0], 'x', MEGABYTE);
    BARRIER();
    if (rank == 0) {
        int file = open("parts", O_RDWR | O_CREAT | O_APPEND, 0600), signal;
        sigset_t told;
        sigemptyset(&told), sigaddset(&told, SIGUSR1), sigprocmask(SIG_BLOCK, &told, NULL);
        struct aiocb first = {.aio_fildes = file, .aio_buf = head, .aio_nbytes = 4};
        struct aiocb second = {.aio_fildes = file, .aio_buf = parts[0], .aio_nbytes = MEGABYTE};
        second.aio_sigevent = (struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1};
        OK(aio_write(&first)), OK(aio_write(&second)), OK(sigwait(&told, &signal));
        EQUAL(await_request(&first), 4), EQUAL(await_request(&second), MEGABYTE);
        struct aiocb reads[3];
        for (int i = 0; i < 3; i++) reads[i] = (struct aiocb){.aio_fildes = file, .aio_buf = parts[i + 1], .aio_nbytes = MEGABYTE, .aio_offset = 4};
        first.aio_buf = again, first.aio_lio_opcode = reads[1].aio_lio_opcode = LIO_READ;
        OK(aio_read(&reads[0])), OK(lio_listio(LIO_WAIT, (struct aiocb *[]){&first, NULL, &reads[1]}, 3, NULL));
        EQUAL(await_request(&reads[0]), MEGABYTE), EQUAL(await_request(&reads[1]), MEGABYTE), OK(memcmp(again, head, 4));
        reads[2].aio_fildes = open("parts", O_WRONLY);
        OK(aio_read(&reads[2])), EQUAL(await_request(&reads[2]), -EBADF);
        reads[2].aio_fildes = open("/dev/urandom", O_RDONLY), reads[2].aio_nbytes = 256;
        OK(aio_read(&reads[2])), EQUAL(await_request(&reads[2]), 256);
    }
    BARRIER();
    OK(memcmp(parts[0], parts[1], MEGABYTE)), OK(memcmp(parts[0], parts[2], MEGABYTE));
}

static void a_named_semaphore_passes_writes_on(void) {
    volatile long *count = region("count", 2 * sizeof *count);
    char name[32];
    if (rank == 0) count[1] = getpid();
    BARRIER();
    sprintf(name, "/lockclock-test-%ld", count[1]);
    sem_t *turn = sem_open(name, O_CREAT, 0600, 1);
    CHECK(turn != SEM_FAILED);
    BARRIER();
    sem_unlink(name);
    for (int i = 0; i < 50; i++) OK(sem_wait(turn)), count[0]++, OK(sem_post(turn)), usleep(500);
    BARRIER();
    EQUAL(count[0], 50 * ranks);
}

MAIN(CASE(asynchronous_requests_reach_a_region), CASE(a_named_semaphore_passes_writes_on),
     CASE(a_wait_on_a_region_may_be_called_off), CASE(print_a_long_text),
     CASE(rarer_calls_reach_a_region), CASE(a_futex_in_a_region_may_be_awaited), CASE(move_whole_buffers), CASE(take_paths_and_give_results))

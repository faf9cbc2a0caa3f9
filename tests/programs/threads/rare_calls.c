/* The rarer forms of calls on main's descriptors, and on a file that is mapped. */
#include "common.h"
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

enum { PAGE = 4096, SIZE = 4 * PAGE };
static int direct, plain, mapped, receiver, ends[2];
static struct sockaddr_in address = {.sin_family = AF_INET};
static char *mapping;

/* Not every file system has O_DIRECT. */
static void align(void) {
    char *page = aligned_alloc(PAGE, PAGE);
    if (direct < 0) return;
    CHECK(write(direct, memset(page, 'd', PAGE), PAGE) == PAGE);
    CHECK(pread(direct, memset(page, 0, PAGE), PAGE, 0) == PAGE && page[PAGE - 1] == 'd');
}

static void scatter(void) {
    char first[3], second[9] = "untouched";
    CHECK(pwritev(plain, (struct iovec[]){{"ab", 2}, {NULL, 0}, {"cde", 3}}, 3, 0) == 5);
    CHECK(preadv(plain, (struct iovec[]){{first, 3}, {second, 9}}, 2, 0) == 5);
    CHECK(memcmp(first, "abc", 3) == 0 && memcmp(second, "detouched", 9) == 0);
}

static void receive(void) {
    static struct sockaddr_in from;
    static socklen_t length = sizeof from + 4;
    char text[8];
    CHECK(sendto(receiver, "ping", 4, 0, (struct sockaddr *)&address, sizeof address) == 4);
    CHECK(recvfrom(receiver, text, sizeof text, 0, (struct sockaddr *)&from, &length) == 4);
    CHECK(memcmp(text, "ping", 4) == 0 && length == sizeof from && from.sin_port == address.sin_port);
}

static void choose(const sigset_t *mask) {
    fd_set readable = {0}, writable = {0};
    FD_SET(ends[0], &readable), FD_SET(ends[1], &writable);
    CHECK(pselect(ends[1] + 1, &readable, &writable, NULL, NULL, mask) == 1);
    CHECK(!FD_ISSET(ends[0], &readable) && FD_ISSET(ends[1], &writable));
    FD_SET(ends[0], &readable);
    CHECK(pselect(ends[0] + 1, &readable, NULL, NULL, &(struct timespec){0, 1000000}, mask) == 0);
}

static void copy(void) {
    off_t from = 0, to = PAGE;
    char bytes[2];
    mapping[0] = 's', mapping[2 * PAGE] = 'h', mapping[3 * PAGE] = 'k';
    CHECK(copy_file_range(plain, &from, mapped, &to, 5, 0) == 5 && memcmp(mapping + PAGE, "abcde", 5) == 0);
    from = 1;
    CHECK(lseek(mapped, 1, SEEK_SET) == 1 && sendfile(mapped, plain, &from, 2) == 2 && memcmp(mapping, "sbc", 3) == 0);
    from = 0;
    CHECK(sendfile(ends[1], mapped, &from, 2) == 2 && read(ends[0], bytes, 2) == 2 && memcmp(bytes, "sb", 2) == 0);
    if (fallocate(mapped, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2 * PAGE, PAGE) == 0) CHECK(mapping[2 * PAGE] == 0);
    CHECK(mapping[3 * PAGE] == 'k');
}

static void *try_all(void *unused) {
    align(), scatter(), receive(), choose(NULL), choose(&(sigset_t){0}), copy();
    return unused;
}

int main(void) {
    socklen_t length = sizeof address;
    direct = open("direct", O_RDWR | O_CREAT | O_DIRECT, 0600);
    plain = open("plain", O_RDWR | O_CREAT | O_TRUNC, 0600), mapped = open("mapped", O_RDWR | O_CREAT | O_TRUNC, 0600);
    CHECK(pipe(ends) == 0 && ftruncate(mapped, SIZE) == 0);
    mapping = mmap(NULL, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, mapped, 0);
    receiver = socket(AF_INET, SOCK_DGRAM, 0), address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    CHECK(bind(receiver, (struct sockaddr *)&address, length) == 0 && getsockname(receiver, (struct sockaddr *)&address, &length) == 0);
    finish(start(try_all, NULL));
    puts(mapping);
}

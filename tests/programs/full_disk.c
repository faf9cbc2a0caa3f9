/* A library to preload. Once there is a file called "full", no file of node 1's folder has room beyond its first bytes.
 * A limit on file size would not do, since it applies to the node's memory too. */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { ROOM = 1000 };

static int is_full(int file) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return access("full", F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/node-1/");
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    if (offset + count > ROOM && is_full(file)) {
        if (offset >= ROOM) return errno = ENOSPC, -1;
        count = ROOM - offset;
    }
    return syscall(SYS_pwrite64, file, bytes, count, offset);
}

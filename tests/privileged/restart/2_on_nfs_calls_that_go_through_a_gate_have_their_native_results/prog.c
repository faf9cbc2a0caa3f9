/* Prints what calls that make, rename and remove names give, also where they fail or race. */
#include "common.h"
#include <sys/stat.h>

#define SHOW(call) printf("%s: %s\n", #call, (call) < 0 ? strerror(errno) : "done")

static void describe(int file) {
    struct stat it;
    char link[40], name[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    NEED(file >= 0 && !fstat(file, &it) && readlink(link, name, sizeof name) > 0);
    printf("%s: mode %o, group %d, %d links, flags %o %o, ", strrchr(name, '/'), it.st_mode, it.st_gid, (int)it.st_nlink,
           fcntl(file, F_GETFL) & (O_ACCMODE | O_APPEND), fcntl(file, F_GETFD));
    SHOW(write(file, "x", 1)), close(file);
}

int main(void) {
    char longest[256] = "";
    memset(longest, 'n', 255), umask(027);
    describe(open("plain", O_CREAT | O_RDWR | O_APPEND | O_CLOEXEC, 0666));
    describe(open("closed", O_CREAT | O_WRONLY | O_EXCL, 0));
    describe(open("read", O_CREAT | O_RDONLY, 0444));
    describe(creat("project/shared", 0664));
    describe(creat(longest, 0600));
    SHOW(creat("absent/file", 0600)), SHOW(creat("slash/", 0600)), SHOW(open("plain", O_CREAT | O_EXCL, 0600));
    SHOW(mkdir("folder", 0700)), SHOW(rename("plain", "folder")), SHOW(rename("folder", "plain")), SHOW(rename("plain", "absent/file"));
    SHOW(rename("plain", "plain")), SHOW(rename("plain", "new/")), SHOW(rename("folder", "folder/in")), SHOW(rename("folder", "project"));
    SHOW(rename("plain", "folder/plain")), SHOW(rmdir("folder")), SHOW(rename("folder/", "moved/")), SHOW(rename("moved/plain", longest));
    SHOW(unlink("moved")), SHOW(rmdir("read")), SHOW(unlink("read/")), SHOW(rmdir("moved/")), SHOW(unlink(longest)), SHOW(chmod("read", 0600));
    int claims = 0, tasks = 0, lines = 0;
#pragma omp parallel num_threads(3) reduction(+ : claims, tasks)
    for (int round = 0; round < 15; round++) {
        char claim[20], own[40], log[20];
        sprintf(claim, "claim%d", round), sprintf(log, "log%d", round), sprintf(own, "%s-%lx", claim, pthread_self());
#pragma omp barrier
        claims += !close(open(claim, O_CREAT | O_EXCL | O_WRONLY, 0600));
#pragma omp barrier
        int file = open(log, O_CREAT | O_APPEND | O_WRONLY, 0600);
        NEED(write(file, "x", 1) == 1 && !close(file));
#pragma omp barrier
        tasks += !rename(claim, own) && !unlink(own);
#pragma omp master
        {
            struct stat it;
            lines += stat(log, &it) ? 0 : it.st_size;
        }
    }
    printf("%d claims, %d tasks, %d lines\n", claims, tasks, lines);
}

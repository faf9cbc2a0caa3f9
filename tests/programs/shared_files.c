// Scenes in which another program may use the job's files. Each does its work, says "at one", and waits for a file of that name.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#define NEED(condition) ((condition) || (perror(#condition), exit(3), 0))
enum { THREADS = 4, LINES = 300, GATHERS = 100 };

static int shared;

static void gate(void) {
    // The log has the ends of all writes before any name is taken.
    NEED(!mkdir("flushed", 0700) && !rmdir("flushed"));
    fputs("at one\n", stderr);
    while (access("one", F_OK)) usleep(10000);
}

// Adds one to the digit in `data`, under the lock of `guard`.
static void add(void) {
    int guard = open("guard", O_RDWR | O_CREAT, 0600), data = open("data", O_RDWR);
    char digit;
    NEED(!flock(guard, LOCK_EX) && pread(data, &digit, 1, 0) == 1);
    digit++;
    NEED(pwrite(data, &digit, 1, 0) == 1 && !close(data) && !close(guard));
}

// The threads race for one offset, and for the same bytes and the time of another file.
static void *scribble(void *unused) {
    for (int line = 0; line < LINES; line++) {
        int data = open("data", O_WRONLY | (line % 50 ? 0 : O_TRUNC));
        NEED(write(shared, "line\n", 5) == 5 && pwrite(data, "same", 4, 0) == 4);
        NEED((line % 70 || !futimens(data, (struct timespec[]){{1}, {1}})) && !close(data));
    }
    return unused;
}

static void *print(void *unused) {
    NEED(puts("1") >= 0 && !fflush(stdout));
    return unused;
}

int main(int argc, char **argv) {
    const char *scene = argv[1];
    if (!strcmp(scene, "add")) {
        add();
    } else if (!strcmp(scene, "add_twice")) {
        add();
        fputs("at half\n", stderr);
        while (access("half", F_OK)) usleep(10000);
        add();
    } else if (!strcmp(scene, "own_part")) {
        NEED(pwrite(open("data", O_WRONLY), "1", 1, 0) == 1);
    } else if (!strcmp(scene, "mapped")) {
        char *view = mmap(NULL, 4, PROT_READ | PROT_WRITE, MAP_SHARED, open("data", O_RDWR), 0);
        NEED(view != MAP_FAILED && ++*view && !munmap(view, 4));
    } else if (!strcmp(scene, "scattered")) {
        int file = open("pages", O_RDWR);
        char *view = mmap(NULL, LINES << 12, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        for (int round = 0; round < 3; round++) {
            for (int page = 0; page < LINES; page += 1 + page % 3) NEED(view[page << 12]++ == round);
            NEED(!msync(view, LINES << 12, MS_SYNC));
        }
    } else if (!strcmp(scene, "printed")) {
        pthread_t thread;
        int output = dup(1);
        NEED(dup2(open("data", O_WRONLY), 1) == 1);
        NEED(!pthread_create(&thread, NULL, print, NULL) && !pthread_join(thread, NULL) && dup2(output, 1) == 1);
    } else if (!strcmp(scene, "exclusive")) {
        NEED(open("made", O_WRONLY | O_CREAT | O_EXCL, 0600) >= 0);
    } else if (!strcmp(scene, "new")) {
        NEED(access("made", F_OK) && write(open("made", O_WRONLY | O_CREAT, 0600), "1", 1) == 1);
    } else if (!strcmp(scene, "new_and_locked")) {
        NEED(access("made", F_OK) && !flock(shared = open("made", O_RDWR | O_CREAT, 0600), LOCK_EX | LOCK_NB));
        NEED(write(shared, "1", 1) == 1 && !close(shared));
    } else if (!strcmp(scene, "linked")) {
        NEED(write(shared = creat("partial", 0600), "1", 1) == 1 && !close(shared));
        NEED(link("partial", "data") && !link("partial", "made") && !link("partial", "twin") && !unlink("partial"));
    } else if (!strcmp(scene, "relinked")) {
        char first[2];
        NEED(read(open("data", O_RDONLY), first, 1) == 1 && read(open("latest", O_RDONLY), first + 1, 1) == 1);
        NEED(!memcmp(first, "05", 2) && write(creat("data", 0600), "1", 1) == 1 && !unlink("latest") && !link("data", "latest"));
    } else if (!strcmp(scene, "linked_old")) {
        NEED(!link("data", "made") && write(open("made", O_WRONLY), "1", 1) == 1);
    } else if (!strcmp(scene, "errors")) {
        NEED(!symlink(".", "here") && unlink("here/") && errno == ENOTDIR && unlink(".") && errno == EISDIR);
        NEED(rename("none", "data/new") && errno == ENOTDIR && renameat(AT_FDCWD, "none", 99, "new") && errno == EBADF);
        NEED(rename("none", "new") && errno == ENOENT && rename("none/old", "data/new") && errno == ENOENT);
    } else if (!strcmp(scene, "gathers")) {
        int files[GATHERS];
        for (int it = 0; it < GATHERS; it++) {
            char name[16];
            sprintf(name, "gather%d", it);
            NEED(!flock(files[it] = creat(name, 0600), LOCK_EX | LOCK_NB));
        }
        for (int it = 0; it < 2 * GATHERS; it++) NEED(write(files[it % GATHERS], "1", 1) == 1);
    } else if (!strcmp(scene, "cut_short")) {
        // Writes that fail, or stop within a page: at the limit on a file's length, and at memory that cannot be read.
        char *bytes = mmap(NULL, 1 << 17, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        int data = open("data", O_RDWR), made = open("made", O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0600);
        struct rlimit limit, low;
        NEED(pread(data, bytes, 8, 0) == 4 && !memcmp(bytes, "0000", 4) && !getrlimit(RLIMIT_FSIZE, &limit));
        memset(bytes, '1', 1 << 17);
        low = (struct rlimit){50001, limit.rlim_max};
        NEED(pwrite(data, bytes, 60000, 2) == 60000 && !setrlimit(RLIMIT_FSIZE, &low));
        memset(bytes, '2', 1 << 17);
        NEED(pwrite(data, bytes, 1 << 17, 1) == 50000 && write(made, bytes, 1 << 17) == 50001 && !setrlimit(RLIMIT_FSIZE, &limit));
        NEED(write(open("data", O_RDONLY), "3", 1) < 0 && errno == EBADF && write(data, (void *)4096, 1 << 16) < 0 && errno == EFAULT);
    } else if (!strcmp(scene, "scribble")) {
        pthread_t threads[THREADS];
        struct stat status;
        shared = open("made", O_WRONLY | O_CREAT, 0600);
        for (int it = 0; it < THREADS; it++) pthread_create(&threads[it], NULL, scribble, NULL);
        for (int it = 0; it < THREADS; it++) pthread_join(threads[it], NULL);
        NEED(!fstat(shared, &status) && status.st_size == THREADS * LINES * 5);
    }
    gate();
    puts("right");
}

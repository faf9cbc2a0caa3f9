// Stories of a program whose output is a file, or that names its streams through links. The first argument picks one.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#define NEED(ok) ((ok) ? (void)0 : (perror(#ok), exit(99)))

static void in_thread(void *(*body)(void *)) {
    pthread_t thread;
    NEED(!pthread_create(&thread, NULL, body, NULL) && !pthread_join(thread, NULL));
}

// Each is longer than a pipe holds.
static void write_lines(char letter) {
    static char line[100000];
    memset(line, letter, sizeof line - 1), line[sizeof line - 1] = '\n';
    for (int turn = 0; turn < 50; turn++) NEED(write(1, line, sizeof line) == sizeof line);
}

static void *run_writers(void *unused) {
    puts("before"), fflush(stdout);
    NEED(!system("for letter in a b c d; do ./output_file lines $letter & done; wait"));
    puts("after");
    return unused;
}

// The scratch file is overwritten as soon as it has been sent.
static void *send_scratch(void *unused) {
    static char block[300000];
    int file = open("scratch", O_RDWR | O_CREAT | O_TRUNC, 0644);
    for (int turn = 0; turn < 200; turn++) {
        off_t length = turn % 50 ? 4000 : sizeof block, offset = 10;
        memset(block, 'a' + turn % 26, length);
        NEED(!ftruncate(file, length) && pwrite(file, block, length, 0) == length && lseek(file, 20, SEEK_SET) == 20);
        printf("\n%d ", turn), fflush(stdout);
        ssize_t sent = sendfile(1, file, turn % 2 ? &offset : NULL, turn % 3 ? 1 << 30 : 3000);
        printf(" %zd %ld %ld", sent, offset, lseek(file, 0, SEEK_CUR));
    }
    printf(" %zd\n", sendfile(1, file, &(off_t){1 << 20}, 5));
    return unused;
}

static const char *call;

static void *use_as_file(void *unused) {
    printf("one two three"), fflush(stdout);
    if (!strcmp(call, "pwrite")) NEED(pwrite(1, "TWO", 3, 4) == 3);
    if (!strcmp(call, "ftruncate")) NEED(!ftruncate(1, 7));
    if (!strcmp(call, "fsync")) NEED(!fsync(1));
    if (!strcmp(call, "fdatasync")) NEED(!fdatasync(1));
    puts(" four");
    return unused;
}

static FILE *notes;

// Each write goes to the end, whatever the offset is.
static void *seek_in_notes(void *unused) {
    int file = fileno(notes);
    NEED(!lseek(file, 0, SEEK_SET) && lseek(file, 3, SEEK_CUR) == 3 && lseek(file, 0, SEEK_CUR) == 3);
    NEED(lseek(file, -4, SEEK_CUR) == -1 && lseek(file, -2, SEEK_END) == 6);
    if (!strcmp(call, "cut-notes")) NEED(!ftruncate(file, 4));
    else puts("more results"), fflush(stdout);
    NEED(write(file, "one\n", 4) == 4 && dprintf(file, "%ld\n", lseek(file, 0, SEEK_CUR)) > 0);
    NEED(!lseek(file, 0, SEEK_SET));
    NEED(fputs("two\n", notes) >= 0 && !fclose(notes));
    // This one has the same number, and does not append.
    NEED(dup(1) == file && lseek(file, 1, SEEK_SET) == 1 && write(file, "E", 1) == 1);
    return unused;
}

static void *use_links(void *unused) {
    char text[100] = "";
    FILE *log = fopen("links/out", "a"), *input = fopen("links/in", "r"), *null = fopen("links/null", "r");
    NEED(log && input && null && getc(null) == EOF && fgets(text, sizeof text, input));
    NEED(fputs(text, log) >= 0 && !fclose(log));
    int folder = open("links", O_RDONLY), output = openat(folder, "again", O_WRONLY | O_APPEND);
    int errors = open("links/err", O_WRONLY | O_APPEND | O_CREAT, 0644);
    NEED(write(output, "opened\n", 7) == 7 && write(errors, "remark\n", 7) == 7);
    return unused;
}

static void make_links(void) {
    NEED(!mkdir("links", 0755) && !symlink("/dev/stdout", "links/out") && !symlink("../links/out", "links/again"));
    NEED(!symlink("/dev/stdin", "links/in") && !symlink("/proc/self/fd/2", "links/err") && !symlink("/dev/null", "links/null"));
    NEED(freopen("results", "a", stdout));
}

int main(int count, char **words) {
    void *(*body)(void *) = NULL;
    call = words[1];
    if (!strcmp(call, "lines")) return write_lines(words[2][0]), 0;
    if (!strcmp(call, "links")) make_links(), body = use_links;
    else if (strstr(call, "notes")) puts("results"), fflush(stdout), rewind(notes = fopen("/dev/stdout", "a")), body = seek_in_notes;
    else if (!strcmp(call, "writers")) body = run_writers;
    else body = strcmp(call, "sendfile") ? use_as_file : send_scratch;
    if (count > 2) in_thread(body);
    else body(NULL);
    return 0;
}

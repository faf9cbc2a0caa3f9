/* A FILE and a DIR work from any thread. The standard input must be the numbers from 1 up, one to a line. */
#include "common.h"
#include <dirent.h>
#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/stat.h>

enum { LINES = 100, LARGE = 3 << 20 };
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static FILE *stream;
static DIR *folder;
static int next;

static long sum_of(void *(*body)(void *)) {
    pthread_t threads[TEAM];
    long sum = 0;
    for (long i = 0; i < TEAM; i++) threads[i] = start(body, (void *)i);
    for (long i = 0; i < TEAM; i++) sum += (long)finish(threads[i]);
    return sum;
}

static void *print_lines(void *number) {
    for (int i = 0; i < LINES; i++) {
        CHECK(fprintf(stream, "%ld\n", (long)number * LINES + i) > 0);
        flockfile(stream);
        putc_unlocked('1', stream), fputs("00", stream), usleep(i == 0), fwrite("0\n", 2, 1, stream);
        funlockfile(stream);
    }
    return NULL;
}

/* Each way of reading takes a whole line, so the sum shows one that is torn, lost or read twice. */
static void *add_lines(void *number) {
    char text[32], *line = NULL;
    size_t room = 0;
    long sum = 0, value;
    if ((long)number % 3 == 0) while (fgets(text, sizeof text, stream)) sum += atol(text);
    if ((long)number % 3 == 1) while (getline(&line, &room, stream) > 0) sum += atol(line);
    if ((long)number % 3 == 2) while (fscanf(stream, "%ld", &value) == 1) sum += value;
    CHECK(feof(stream) && !ferror(stream));
    return (void *)sum;
}

static void *print_in_turn(void *unused) {
    for (int i = 0; i < 10; i++) {
        pthread_mutex_lock(&mutex);
        CHECK(ftell(stream) == next && putc_unlocked('a' + next++ % 26, stream) != EOF);
        pthread_mutex_unlock(&mutex);
    }
    return unused;
}

static void *peek(void *unused) {
    CHECK(fseek(stream, 2, SEEK_SET) == 0 && getc(stream) == 'c' && getc_unlocked(stream) == 'd');
    CHECK(ungetc('D', stream) == 'D' && ftell(stream) == 3);
    return unused;
}

static void *open_and_end(void *unused) {
    FILE *opened = fopen("large", "w+");
    CHECK(opened && fputs("first", opened) >= 0);
    return opened;
}

static void *transfer_large(void *unused) {
    char *out = malloc(LARGE), *in = calloc(LARGE, 2);
    struct stat status;
    for (int i = 0; i < LARGE; i++) out[i] = i % 251;
    CHECK(fwrite(out, LARGE, 1, stream) == 1 && fflush(stream) == 0);
    CHECK(fstat(fileno(stream), &status) == 0 && status.st_size == 5 + LARGE);
    rewind(stream);
    CHECK(fread(in, 1, 2 * LARGE, stream) == 5 + LARGE && feof(stream) && memcmp(in + 5, out, LARGE) == 0);
    return unused;
}

static void *fail_to_write(void *unused) {
    fputs("x", stream);
    CHECK(fflush(stream) == EOF || ferror(stream));
    CHECK(ferror(stream));
    clearerr(stream);
    return unused;
}

static void *adopt(void *descriptor) { return fdopen((long)descriptor, "w"); }

static void *close_pipe(void *unused) {
    char word[8];
    CHECK(fgets(word, sizeof word, stream) && strcmp(word, "word\n") == 0);
    return (void *)(long)pclose(stream);
}

static void *count_entries(void *unused) {
    for (long count = 0;;) {
        pthread_mutex_lock(&mutex);
        struct dirent *entry = readdir(folder);
        count += entry && entry->d_name[0] == 'e' && faccessat(dirfd(folder), entry->d_name, F_OK, 0) == 0;
        pthread_mutex_unlock(&mutex);
        if (!entry) return (void *)count;
    }
}

static void *close_folder(void *unused) {
    rewinddir(folder);
    long first = telldir(folder);
    char *name = strdup(readdir(folder)->d_name);
    seekdir(folder, first);
    CHECK(strcmp(readdir(folder)->d_name, name) == 0 && closedir(folder) == 0);
    return unused;
}

static void lines(void) {
    stream = tmpfile();
    team(print_lines);
    rewind(stream);
    printf("written %ld\n", sum_of(add_lines));
    CHECK(fclose(stream) == 0 && getchar() == '1' && getchar() == '\n');
    stream = stdin;
    printf("input %ld\n", sum_of(add_lines));
}

static void positions(void) {
    char text[100];
    stream = tmpfile();
    team(print_in_turn);
    finish(start(peek, NULL));
    puts(fgets(text, sizeof text, stream));
    stream = finish(start(open_and_end, NULL));
    finish(start(transfer_large, NULL));
    CHECK(feof(stream) && fclose(stream) == 0);
}

static void failures(void) {
    const char *ways[][2] = {{"/dev/full", "w"}, {"/dev/null", "r"}};
    for (int i = 0; i < 2; i++) {
        stream = fopen(ways[i][0], ways[i][1]);
        finish(start(fail_to_write, NULL));
        CHECK(!ferror(stream));
    }
    stream = popen("echo word; exit 3", "r");
    printf("status %lx\n", (long)finish(start(close_pipe, NULL)));
}

static void folders(void) {
    mkdir("folder", 0700);
    for (char name[] = "folder/ea"; name[8] <= 'z'; name[8]++) close(creat(name, 0600));
    folder = opendir("folder");
    printf("entries %ld\n", sum_of(count_entries));
    finish(start(close_folder, NULL));
}

static void *print_word(void *unused) { return printf("word\n"), unused; }

static void assigned_output(void) {
    FILE *usual = stdout;
    stdout = tmpfile();
    team(print_word);
    long length = ftell(stdout);
    stdout = usual;
    printf("assigned %ld\n", length);
}

static void *purge(void *unused) {
    size_t pending = __fpending(stream);
    __fpurge(stream);
    return (void *)pending;
}

static void purged(void) {
    fputs("draft", stream = tmpfile());
    long pending = (long)finish(start(purge, NULL));
    printf("purged %ld, left %ld\n", pending, ftell(stream));
    fputs("read ahead", stream), rewind(stream), getc(stream);
    finish(start(purge, NULL));
    printf("then %d\n", getc(stream));
}

int main(void) {
    lines(), positions(), failures(), folders(), assigned_output(), purged();
    /* Nobody closes these two, so only the job's end can flush them. */
    fputs(" and last\n", finish(start(open_and_end, NULL)));
    fputs("adopted\n", finish(start(adopt, (void *)(long)creat("adopted", 0600))));
}

/* A leak checker links the headers of all blocks in a list, those that libc keeps for itself too. With -DARGZ the program has one
   thread, and frees a block that libc has allocated in an unusual way. */
#include "common.h"
#include <argz.h>
#include <dirent.h>
#include <locale.h>
#include <pwd.h>
#include <regex.h>
#include <sys/wait.h>

void *__libc_malloc(size_t), __libc_free(void *);

enum { MARK = 0x5ea1ed };

static struct header {
    struct header *previous, *next;
    size_t size, mark;
} live = {&live, &live};
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static FILE *file;

static struct header *header_of(void *block) {
    struct header *header = (struct header *)block - 1;
    if (header->mark != MARK) abort();
    return header;
}

void *malloc(size_t size) {
    struct header *header = __libc_malloc(sizeof *header + size);
    pthread_mutex_lock(&mutex);
    *header = (struct header){&live, live.next, size, MARK};
    live.next->previous = header, live.next = header;
    pthread_mutex_unlock(&mutex);
    return header + 1;
}

void free(void *block) {
    if (!block) return;
    struct header *header = header_of(block);
    pthread_mutex_lock(&mutex);
    header->next->previous = header->previous, header->previous->next = header->next;
    pthread_mutex_unlock(&mutex);
    __libc_free(header);
}

void *calloc(size_t items, size_t size) { return memset(malloc(items * size), 0, items * size); }

void *realloc(void *block, size_t size) {
    void *moved = malloc(size);
    if (block) memcpy(moved, block, size < header_of(block)->size ? size : header_of(block)->size), free(block);
    return moved;
}

static long count(void) {
    long blocks = 0;
    pthread_mutex_lock(&mutex);
    for (struct header *header = live.next; header != &live; header = header->next) blocks++;
    pthread_mutex_unlock(&mutex);
    return blocks;
}

static void *use_libc(void *unused) {
    regex_t pattern;
    struct tm date;
    char *word, *line = NULL;
    size_t room;
    CHECK(localtime_r(&(time_t){0}, &date) && getpwuid_r(0, &(struct passwd){0}, (char[1024]){0}, 1024, &(struct passwd *){0}) == 0);
    CHECK(regcomp(&pattern, "(a|b)+c", REG_EXTENDED) == 0 && regexec(&pattern, "abc", 0, NULL, 0) == 0);
    regfree(&pattern);
    CHECK(sscanf("a word", "a %ms", &word) == 1 && getline(&line, &room, file) > 0);
    printf("%s %s", word, line);
    free(line);
    return word;
}

static void *close_file(void *unused) {
    CHECK(fclose(file) == 0);
    return unused;
}

int main(void) {
    puts("starting");
#ifdef ARGZ
    char *words;
    CHECK(argz_create_sep("a:b", ':', &words, &(size_t){0}) == 0);
    return puts(words), free(words), 0;
#endif
    CHECK(setlocale(LC_ALL, "C.UTF-8") && system("seq 10 > lines") == 0 && (file = fopen("lines", "r")));
    free(use_libc(NULL));
    long before = count();
    DIR *folder = opendir(".");
    printf("%ld more\n", count() - before);
    for (int turn = 0; turn < 2; turn++) free(finish(start(use_libc, NULL)));
    if (!fork()) closedir(folder), execlp("true", "true", NULL), _exit(1);
    int status;
    CHECK(wait(&status) > 0 && status == 0);
    finish(start(close_file, NULL));
    CHECK(readdir(folder) && closedir(folder) == 0 && count() > 0);
}

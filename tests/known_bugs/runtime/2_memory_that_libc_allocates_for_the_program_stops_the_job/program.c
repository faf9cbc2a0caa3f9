// main gets a result from libc, and a thread reads it. With "control", main reads it.
#define _GNU_SOURCE
#include <dirent.h>
#include <iconv.h>
#include <netdb.h>
#include <obstack.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#define obstack_chunk_alloc malloc
#define obstack_chunk_free free

static const char *which;
static int is(const char *name) { return !strcmp(which, name); }

static void *work(void *given) {
    char in[] = "abc", out[32], *from = in, *to = out;
    size_t length = 3, room = sizeof out;
    if (is("getaddrinfo")) printf("family %d\n", ((struct addrinfo *)given)->ai_family);
    else if (is("iconv")) iconv(given, &from, &length, &to, &room), printf("%zu bytes\n", sizeof out - room);
    else puts(given);
    return 0;
}

int main(int count, char **arguments) {
    which = arguments[1];
    void *given = 0;
    size_t size;
    static struct obstack pool;
    if (is("memstream")) {
        FILE *stream = open_memstream((char **)&given, &size);
        fputs("text", stream), fclose(stream);
    }
    if (is("getaddrinfo")) getaddrinfo("127.0.0.1", "80", 0, (struct addrinfo **)&given);
    if (is("scanf")) sscanf("word", "%ms", (char **)&given);
    if (is("obstack")) obstack_init(&pool), given = obstack_copy0(&pool, "text", 4);
    if (is("readdir")) given = readdir(opendir("/"))->d_name;
    if (is("iconv")) given = iconv_open("UTF-16LE", "UTF-8");
    pthread_t thread;
    if (count > 2) work(given);
    else pthread_create(&thread, 0, work, given), pthread_join(thread, 0);
}

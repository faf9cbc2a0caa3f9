/* A page of a private mapping shows its file until the first store to it. A file without a name may still have other readers. */
#include "stories.h"
#include <sys/wait.h>

enum { PAGE = 4096, PAGES = 40, WRITABLE = PROT_READ | PROT_WRITE };
static int file;
static volatile char *mapping;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static char *map(void *place, int access, int flags) {
    char *start = mmap(place, PAGES * PAGE, access, flags | (place ? MAP_FIXED : 0), flags & MAP_ANONYMOUS ? -1 : file, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

static void *write_all(void *letter) {
    for (int page = 0; page < PAGES; page++) CHECK(pwrite(file, letter, 1, page * PAGE) == 1);
    return NULL;
}

static void *show(void *unused) {
    for (int page = 0; page < PAGES; page++) putchar(mapping[page * PAGE]);
    return puts(""), unused;
}

/* Some of these stores change nothing, some are volatile, and the pages between them are only read. */
static void *store(void *first) {
    for (long page = (long)first; page < PAGES; page += 8) {
        if (page / 8 == 1) mapping[page * PAGE + 1] = 0;
        else ((char *)mapping)[page * PAGE + 1] = page % 3 ? 0 : 'x';
        CHECK(mapping[(page + 1) % PAGES * PAGE] != 0);
    }
    return NULL;
}

static void *store_in_section(void *first) {
    CHECK(pthread_mutex_lock(&mutex) == 0);
    if (!mapping) mapping = map(NULL, WRITABLE, MAP_PRIVATE);
    store(first);
    CHECK(pthread_mutex_unlock(&mutex) == 0);
    return NULL;
}

static void store_and_write(void) {
    in_thread(show), write_all("b"), in_thread(show);
    store((void *)0), finish(start(store, (void *)2)), finish(start(write_all, "c")), show(NULL);
    finish(start(store_in_section, (void *)4));
    CHECK(system("for page in 0 1 2 3 4 5; do printf d | dd of=model bs=4096 seek=$page conv=notrunc 2>/dev/null; done") == 0);
    in_thread(show);
    CHECK(madvise((char *)mapping, PAGES / 2 * PAGE, MADV_DONTNEED) == 0);
    show(NULL), write_all("e"), in_thread(show);
}

/* Says when it has stored, and prints what the other program has read then. */
static void tell_reader(void) {
    mapping[0] = 's';
    cue("stored"), await_cue("read");
    CHECK(system("cat seen") == 0);
}

int main(int argc, char **argv) {
    begin(argc, argv);
    handle_deaths();
    file = is("linked") ? open(".", O_RDWR | O_TMPFILE, 0644) : open("model", O_RDWR | O_CREAT, 0644);
    write_all("a");
    if (is("copy")) {
        mapping = map(NULL, WRITABLE, MAP_PRIVATE), store_and_write();
        CHECK(munmap((char *)mapping, PAGES * PAGE) == 0);
        mapping = map(NULL, WRITABLE, MAP_PRIVATE), store_and_write();
    } else if (is("protected")) {
        mapping = map(NULL, PROT_READ, MAP_PRIVATE);
        CHECK(mprotect((char *)mapping, PAGES * PAGE, WRITABLE) == 0);
        store_and_write();
    } else if (is("in-section")) {
        finish(start(store_in_section, (void *)6)), store_and_write();
    } else if (is("populated")) {
        mapping = map(NULL, WRITABLE, MAP_PRIVATE | MAP_POPULATE), store_and_write();
    } else if (is("placed") || is("placed-for-writing")) {
        mapping = map(map(NULL, WRITABLE, MAP_PRIVATE | MAP_ANONYMOUS), is("placed") ? PROT_READ : WRITABLE, MAP_PRIVATE);
        in_thread(show), write_all("b"), in_thread(show);
    } else if (is("linked")) {
        char link[32];
        mapping = map(NULL, WRITABLE, MAP_SHARED);
        sprintf(link, "/proc/self/fd/%d", file);
        CHECK(linkat(AT_FDCWD, link, AT_FDCWD, "model", AT_SYMLINK_FOLLOW) == 0);
        cue("made"), await_cue("opened"), tell_reader();
    } else {
        CHECK(is("removed"));
        cue("made"), await_cue("opened");
        CHECK(unlink("model") == 0);
        mapping = map(NULL, WRITABLE, MAP_SHARED), tell_reader();
    }
}

/* Has code that the runtime may be unable to see, in the way that the argument names. -DTABLE gives bytes that lie among its functions. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))
enum { PAGE = 4096, ALL = PROT_READ | PROT_WRITE | PROT_EXEC };

#ifdef TABLE
__asm__(".pushsection .text; .byte " TABLE "; .popsection");
#endif

static void *run(void *code) {
    if (code) {
        char *page = mmap(NULL, PAGE, ALL, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        ((void (*)(void))strcpy(page, code))();
    }
    return NULL;
}

static void in_thread(const char *code) {
    pthread_t thread;
    CHECK(!pthread_create(&thread, NULL, run, (void *)code) && !pthread_join(thread, NULL));
}

static void idle(void) { in_thread(NULL); }
/* ret; ja ...; ret. The jump has the byte with which an xchg begins. */
static void generate_plain(void) { in_thread("\xc3\x0f\x87\x07\x01\x01\x01\xc3"); }
/* ret; two bytes of data that swallow what follows; lock incq (%rdi); ret */
static void generate_lock_after_data(void) { in_thread("\xc3\x48\xb8\xf0\x48\xff\x07\xc3"); }
/* ret; a byte that is no instruction; nops; xchg %eax, (%rdi); ret */
static void generate_later_exchange(void) { in_thread("\xc3\x06\x90\x90\x87\x07\xc3"); }

static void rewrite(void) {
    CHECK(!mprotect((void *)((long)run & -PAGE), PAGE, ALL));
    idle();
}

static char *map(int access) {
    static int file;
    if (!file) CHECK((file = memfd_create("code", 0)) > 0 && !ftruncate(file, PAGE));
    char *start = mmap(NULL, PAGE, PROT_READ | access, MAP_SHARED, file, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

static void map_writable_first(void) { map(PROT_WRITE), map(PROT_EXEC); }
static void map_executable_first(void) { map(PROT_EXEC), map(PROT_WRITE); }

static void map_in_turn(void) {
    for (char value = 1; value < 4; value++) {
        /* mov $value, %eax; ret */
        CHECK(!munmap(memcpy(map(PROT_WRITE), (char[]){'\xb8', value, 0, 0, 0, '\xc3'}, 6), PAGE));
        char *code = map(PROT_EXEC);
        CHECK(((int (*)(void))code)() == value && !munmap(code, PAGE));
    }
}

static void load(void) {
#ifdef RANK
    void *lockclock_region(const char *, size_t);
    CHECK(lockclock_region("any", 1));
#endif
    CHECK(dlopen("./libplugin.so", RTLD_NOW));
}

int main(int count, char **arguments) {
#define WAY(name) if (!strcmp(arguments[count - 1], #name)) return name(), puts("done"), 0
    WAY(idle);
    WAY(generate_plain);
    WAY(generate_lock_after_data);
    WAY(generate_later_exchange);
    WAY(rewrite);
    WAY(map_writable_first);
    WAY(map_executable_first);
    WAY(map_in_turn);
    WAY(load);
    return 2;
}

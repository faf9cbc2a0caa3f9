#include "common.h"
#include <dlfcn.h>

/* Wrappers that keep a header before each block, as a debugging allocator does. */
typedef struct Header { struct Header *previous, *next; size_t size, mark; } Header;
static void *(*next_malloc)(size_t);
static void (*next_free)(void *);
static void note(Header *), forget(Header *);

void *malloc(size_t size) {
    if (!next_malloc) next_malloc = dlsym(RTLD_NEXT, "malloc"), next_free = dlsym(RTLD_NEXT, "free");
    Header *header = next_malloc(size + sizeof *header);
    header->size = size, header->mark = 77, note(header);
    return header + 1;
}

void free(void *block) {
    if (block) forget((Header *)block - 1), next_free((Header *)block - 1);
}

void *calloc(size_t count, size_t size) { return memset(malloc(count * size), 0, count * size); }

void *realloc(void *block, size_t size) {
    void *moved = malloc(size);
    size_t old = block ? ((Header *)block)[-1].size : 0;
    if (block) memcpy(moved, block, old < size ? old : size), free(block);
    return moved;
}

static Header live = {&live, &live};
MUTEX(list);

static void note(Header *header) {
    LOCK(&list);
    header->next = live.next, header->previous = &live;
    live.next->previous = header, live.next = header;
    UNLOCK(&list);
}

static void forget(Header *header) {
    LOCK(&list);
    header->next->previous = header->previous, header->previous->next = header->next;
    UNLOCK(&list);
}

static void *work(void *unused) { return free(malloc(5)), NULL; }

int main(int argc, char **argv) {
    if (!IS_CONTROL) puts("starting");
    join(spawn(work, 0));
    ANSWER(1, "the thread has allocated");
}

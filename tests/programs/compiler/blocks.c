/* spy.c sees each assignment to a whole volatile object, however the compiler makes that. */
#include "spy.h"

#define VOLATILE_STORE 0x103
#define ASSIGN(count) { \
    typedef struct { int words[count]; } Note; \
    static Note note; \
    static volatile Note box; \
    note.words[count / 2] = count, box = note; \
    CHECK(calls() && last_order() == VOLATILE_STORE && (count < 100 || edges() == 2) && box.words[count / 2] == count); \
    calls(), edges(), box = (Note){0}; \
    CHECK(calls() && (count < 1000 || edges() == 2) && box.words[count / 2] == 0); \
    calls(), edges(); \
}

struct { int words[30000]; } plain, copy;

volatile struct Message { long body[2000], ready; } inbox;

__attribute__((noinline)) struct Message make(void) { return (struct Message){.ready = 1}; }

int main(void) {
    ASSIGN(2) ASSIGN(301) ASSIGN(30000)
    copy = plain, CHECK(!calls());
    inbox = make();
    CHECK(edges() == 2 && inbox.ready);
}

/* `main` stores a word, and then assigns a function's result to a volatile struct, for which a thread waits. */
#include "common.h"

struct message { long body[2000], ready; };
volatile struct message box;
long *word;

__attribute__((noinline)) struct message make(void) {
    struct message message = {0};
    message.ready = 1;
    return message;
}

static void *receive(void *unused) {
    long old = *word;
    cue("read"), await("sent");
    while (!box.ready) {}
    __asm__ volatile("" ::: "memory");
    return (void *)(old + *word);
}

int main(int argc, char **argv) {
    word = apart(sizeof *word);
    pthread_t receiver = spawn(receive, 0);
    await("read");
    *word = 42;
    __asm__ volatile("" ::: "memory");
    if (IS_CONTROL) box.ready = 1;
    else box = make();
    cue("sent"), compute(300);
    long seen = join(receiver);
    ANSWER(seen == 42, "the word is %ld", seen);
}

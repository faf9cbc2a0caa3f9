// A coroutine with a stack in the heap is begun by main and finished by another thread, as in a pool of fibres.
// With "control", main finishes it.
#include <pthread.h>
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <ucontext.h>

static ucontext_t coroutine, scheduler;
static jmp_buf inside, outside;
static int jumps;

static __attribute__((noinline)) void step(void) {
    char text[32];
    snprintf(text, sizeof text, "step %d", 1);
    if (!jumps) swapcontext(&coroutine, &scheduler);
    else if (!_setjmp(inside)) swapcontext(&coroutine, &scheduler);
    puts(text);
    if (jumps) _longjmp(outside, 1);
}

static void body(void) { step(), puts("done"); }

static void *resume(void *unused) {
    if (!jumps) swapcontext(&scheduler, &coroutine);
    else if (!_setjmp(outside)) _longjmp(inside, 1);
    return 0;
}

int main(int count, char **arguments) {
    jumps = !strcmp(arguments[1], "jump");
    getcontext(&coroutine);
    coroutine.uc_stack = (stack_t){malloc(1 << 18), 0, 1 << 18}, coroutine.uc_link = &scheduler;
    makecontext(&coroutine, body, 0);
    swapcontext(&scheduler, &coroutine);
    pthread_t thread;
    if (count > 2) resume(0);
    else pthread_create(&thread, 0, resume, 0), pthread_join(thread, 0);
}

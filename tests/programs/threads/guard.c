/* A thread asks about its own stack, as Rust's do when they start. They abort if it has no guard. */
#include "common.h"

static void *describe(void *unused) {
    pthread_attr_t attributes;
    size_t guard, size;
    void *bottom;
    char local;
    CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0);
    pthread_attr_getguardsize(&attributes, &guard);
    pthread_attr_getstack(&attributes, &bottom, &size);
    CHECK((uintptr_t)&local - (uintptr_t)bottom < size);
    printf("a guard of %zu bytes\n", guard);
    return unused;
}

int main(void) { finish(start(describe, NULL)); }

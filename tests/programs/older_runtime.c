/* Greets the library as the runtime in a Rust program of 0.3.1 does, which names no version. */
#include <lockclock.h>
#include <stdbool.h>
#include <stddef.h>

bool lockclock_serve(const char *request, size_t length, char answer[256]);

int main(void) {
    char answer[256] = "";
    return lockclock_rank() + !lockclock_serve("", 1, answer);
}

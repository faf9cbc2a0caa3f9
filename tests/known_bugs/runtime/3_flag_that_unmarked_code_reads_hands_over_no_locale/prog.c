/* main changes the locale, and tells a thread by a flag. */
#include "common.h"
#include <locale.h>

static int stage;

static void *look(void *unused) {
    __atomic_store_n(&stage, 1, __ATOMIC_SEQ_CST);
    while (__atomic_load_n(&stage, __ATOMIC_ACQUIRE) != 2) {}
    size_t most = MB_CUR_MAX;
    ANSWER(most > 1, "a character has up to %zu bytes", most);
    return unused;
}

int main(void) {
    pthread_t thread = spawn(look, 0);
    while (__atomic_load_n(&stage, __ATOMIC_ACQUIRE) != 1) {}
    NEED(setlocale(LC_ALL, "C.UTF-8"));
    __atomic_store_n(&stage, 2, __ATOMIC_SEQ_CST);
    join(thread);
}

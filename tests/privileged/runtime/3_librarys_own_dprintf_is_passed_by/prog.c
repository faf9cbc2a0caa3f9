/* A library has a logger of its own named dprintf, as older code does. With -DLIBRARY this is that library. */
#ifdef LIBRARY
int logged;
int LOGGER(int level, const char *format, ...) { return ++logged; }
int work(void) { return LOGGER(77, "a step is done\n"), logged; }
#else
#include "common.h"
int work(void);
int main(void) {
    int logged = work();
    ANSWER(logged == 1, "the library has logged %d lines of 1", logged);
}
#endif

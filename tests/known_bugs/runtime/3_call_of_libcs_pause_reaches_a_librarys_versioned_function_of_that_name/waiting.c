#include <unistd.h>

int await_signal(void) { return pause(); }

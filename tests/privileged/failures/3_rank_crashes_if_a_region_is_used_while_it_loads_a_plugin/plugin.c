#include <unistd.h>

__attribute__((constructor)) static void begin(void) { usleep(300); }

#include "common.h"

void get_signal(void);

__attribute__((constructor)) static void begin(void) {
    if (!getenv("CONTROL")) get_signal();
}

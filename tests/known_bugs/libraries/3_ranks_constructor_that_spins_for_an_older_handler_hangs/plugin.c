#include "common.h"

void await_alarm(void);

__attribute__((constructor)) static void begin(void) {
    if (!getenv("CONTROL")) await_alarm();
}

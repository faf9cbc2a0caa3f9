/* A thread calls `lgamma`, and `main` reads its sign after the join. In the control that comes from `lgamma_r`. */
#include "common.h"
#include <math.h>
#include <time.h>

static volatile double argument = -0.5, logarithm;
static int sign;

static void *work(void *unused) {
    logarithm = control ? lgamma_r(argument, &sign) : lgamma(argument);
    getdate("without DATEMSK");
    timezone = 3600;
    return NULL;
}

int main(int argc, char **argv) {
    control = IS_CONTROL;
    join(spawn(work, 0));
    int found = control ? sign : signgam;
    ANSWER(found == -1 && getdate_err == 1 && timezone == 3600, "the sign is %d, the error %d and the zone %ld", found, getdate_err, timezone);
}

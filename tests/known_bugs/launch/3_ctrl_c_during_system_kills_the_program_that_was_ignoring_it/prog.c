/* The library ignores SIGINT while a command runs, so Ctrl-C ends only that. */
#include "common.h"

int main(void) {
    int status = system("echo $$ > busy.cue; exec sleep 20");
    sleep(4);
    ANSWER(status != 0, "the command's status is %d", status);
}

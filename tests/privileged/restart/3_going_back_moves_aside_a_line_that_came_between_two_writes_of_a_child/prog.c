#include "common.h"

/* The tool: it appends until it is told to stop. `access` is not among the calls that a child's watcher sees. */
static int make_list(void) {
    int list = open("list", O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0600);
    do { NEED(write(list, "step\n", 5) == 5); usleep(2000); } while (!cued("work"));
    return write(list, "end\n", 4) != 4;
}

int main(int argc, char **argv) {
    if (argc > 1) return make_list();
    NEED(!system("exec ./prog tool"));
    ANSWER(!system("grep -q end list"), "the tool has run");
}

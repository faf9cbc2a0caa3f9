#include "common.h"

/* The tool: it makes a list, maps it, and stores there until it is told to stop. */
static int make_list(void) {
    int list = open("list", O_RDWR | O_CREAT | O_EXCL, 0600);
    NEED(!ftruncate(list, 5));
    char *head = mmap(0, 5, PROT_READ | PROT_WRITE, MAP_SHARED, list, 0);
    NEED(head != MAP_FAILED);
    cue("mapped");
    do { memcpy(head, "step\n", 5); usleep(2000); } while (!cued("work"));
    memcpy(head, "end!\n", 5);
    return 0;
}

int main(int argc, char **argv) {
    if (argc > 1) return make_list();
    NEED(!system("exec ./prog tool"));
    ANSWER(!system("grep -q end list"), "the tool has run");
}

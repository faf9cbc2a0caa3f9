/* The program maps its old log privately, opens it for appending, gives up root, and appends. */
#include "common.h"

int main(int argc, char **argv) {
    int log = open("log", O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0600), old = open("log", O_RDONLY);
    NEED(write(log, "old\n", 4) == 4);
    char *past = mmap(0, 4, PROT_READ, MAP_PRIVATE, old, 0);
    close(old);
    NEED(past != MAP_FAILED && (IS_CONTROL || setuid(65534) == 0));
    ANSWER(write(log, "new\n", 4) == 4 && *past == 'o', "appended");
}

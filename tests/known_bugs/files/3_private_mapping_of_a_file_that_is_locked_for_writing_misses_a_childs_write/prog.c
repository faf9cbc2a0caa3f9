#include "common.h"

int main(int argc, char **argv) {
    NEED(!system("printf a >data"));
    int reading = open("data", O_RDONLY);
    volatile char *view = mmap(0, 1, PROT_READ, MAP_PRIVATE, reading, 0);
    NEED(view != MAP_FAILED && !close(reading));
    NEED(!lockf(open("data", IS_CONTROL ? O_RDWR : O_WRONLY), F_LOCK, 0));
    NEED(!system("printf b 1<>data"));
    ANSWER(*view == 'b', "the mapping shows %c", *view);
}

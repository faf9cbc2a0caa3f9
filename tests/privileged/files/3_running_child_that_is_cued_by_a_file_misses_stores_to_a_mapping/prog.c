#include "common.h"
#include <sys/stat.h>

int main(int argc, char **argv) {
    int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
    NEED(write(file, "a", 1) == 1);
    char *mapping = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    FILE *child = popen("until rmdir stored 2>/dev/null; do sleep 0.01; done; cat data", "r");
    *mapping = 'b';
    NEED((!IS_CONTROL || !msync(mapping, 1, MS_ASYNC)) && !mkdir("stored", 0700));
    int found = fgetc(child);
    pclose(child);
    ANSWER(found == 'b', "b was stored, and the child read %c", found);
}

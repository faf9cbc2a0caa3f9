#include <stdio.h>

int pause(void);

int main(void) {
    int version = pause();
    printf("%s version %d was called\n", version == 1 ? "RIGHT" : "WRONG", version);
}

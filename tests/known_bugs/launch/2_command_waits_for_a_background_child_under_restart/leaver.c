/* Leaves a child in the background, and ends. */
#include <stdlib.h>

int main(void) {
    return system("sleep 60 & echo $! > child.pid") ? 2 : 0;
}

/* Takes all of its input, and closes that. */
#include "common.h"

int main(int argc, char **argv) {
    for (int shot; scanf("%d", &shot) == 1;) printf("%d\n", shot);
    if (!IS_CONTROL) fclose(stdin);
    fputs("ready\n", stderr);
    await("finish");
}

/* Has a child read the velocity. In the control it is the program that says so, when the child has ended. */
#include "gate.h"

int main(int argc, char **argv) {
    int is_control = !strcmp(argv[1], "control");
    char velocity[16] = "";
    gate("one");
    FILE *child = popen(is_control ? "read it < model; echo $it" : "read it < model; echo has read $it >&2; until [ -e two ]; do sleep 0.1; done; echo $it", "r");
    if (!fgets(velocity, sizeof velocity, child) || pclose(child)) return 3;
    if (is_control) dprintf(2, "has read %s", velocity);
    gate("two");
    fputs(velocity, stdout);
}

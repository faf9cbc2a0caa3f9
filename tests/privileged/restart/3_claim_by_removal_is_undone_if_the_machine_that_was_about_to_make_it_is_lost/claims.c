/* Usage: claims unlink|rename. Whoever first takes the shot's task in that way does it. A look by way of /proc is not logged, and so waits for no warden. */
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    // After a look, the log has all that is due before the program prints.
    if (access(".", F_OK)) return 3;
    fputs("ready\n", stderr);
    while (access("/proc/self/cwd/start", F_OK)) usleep(1000);
    puts((strcmp(argv[1], "rename") ? unlink("task") : rename("task", "mine")) < 0 ? "lost" : "won");
}

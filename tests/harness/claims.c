/* Usage: claims unlink|rename|rmdir|remove|open. Whoever first takes the shot's task in that way does it. A look by way of /proc is not logged, and so waits for no warden. */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int claim(const char *how) {
    if (!strcmp(how, "rename")) return rename("task", "mine");
    if (!strcmp(how, "rmdir")) return rmdir("task");
    return strcmp(how, "remove") ? unlink("task") : remove("task");
}

int main(int argc, char **argv) {
    // After a look, the log has all that is due before the program prints.
    if (access(".", F_OK)) return 3;
    fputs("ready\n", stderr);
    while (access("/proc/self/cwd/start", F_OK)) usleep(1000);
    if (!strcmp(argv[1], "open")) open("task", O_WRONLY);
    puts(claim(argv[1]) < 0 ? "lost" : "won");
}

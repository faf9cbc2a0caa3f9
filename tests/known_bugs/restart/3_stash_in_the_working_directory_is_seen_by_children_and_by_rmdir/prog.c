/* Removes a large snapshot, has a child count the files that are left, and removes its scratch folder. */
#include "common.h"

int main(void) {
    int left;
    NEED(!unlink("snapshot"));
    FILE *child = popen("find . -type f | wc -l", "r");
    NEED(child && fscanf(child, "%d", &left) == 1 && !pclose(child) && !chdir(".."));
    int error = rmdir("scratch") ? errno : 0;
    ANSWER(!left && !error, "the child finds %d files, and rmdir gives: %s", left, strerror(error));
}

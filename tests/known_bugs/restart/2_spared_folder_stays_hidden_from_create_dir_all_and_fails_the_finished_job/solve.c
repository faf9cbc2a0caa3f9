/* Makes results/job-1 and its parents as Rust's create_dir_all and Python's Path.mkdir(parents=True) do: the deepest first. */
#include <errno.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
    if (mkdir("results/job-1", 0777) && errno == ENOENT) {
        mkdir("results", 0777);
        mkdir("results/job-1", 0777);
    }
    FILE *file = fopen("results/job-1/answer", "w");
    if (!file || fputs("100\n", file) < 0 || fclose(file)) return 1;
    fputs("solved\n", stderr);
    while (access("go", F_OK)) usleep(10000);
    struct stat status;
    printf("the folder that holds my answer %s\n", stat("results", &status) ? "does not exist" : "exists");
}

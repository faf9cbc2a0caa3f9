/* Puts each of 500 lines in a scratch file, in the place of the last, and sends it from there to its output. */
#include <fcntl.h>
#include <string.h>
#include <sys/sendfile.h>
#include <unistd.h>

int main(int count, char **arguments) {
    char line[4096];
    int file = open("scratch", O_RDWR | O_CREAT, 0644);
    for (int turn = 0; turn < 500; turn++) {
        off_t offset = 0;
        memset(line, 'a' + turn % 26, sizeof line), line[sizeof line - 1] = '\n';
        if (pwrite(file, line, sizeof line, 0) != sizeof line) return 1;
        if ((count > 1 ? write(1, line, sizeof line) : sendfile(1, file, &offset, sizeof line)) != sizeof line) return 1;
    }
    return 0;
}

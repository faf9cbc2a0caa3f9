/* Usage: prog LINES. Each rank prints so many lines of 60 times its number, each by one write. */
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int lockclock_rank(void);

int main(int count, char **words) {
    char line[61];
    if (count < 2) return 2;
    memset(line, '0' + lockclock_rank(), 60);
    line[60] = '\n';
    for (int left = atoi(words[1]); left > 0; left--)
        if (write(1, line, sizeof line) != sizeof line) return 1;
    return 0;
}

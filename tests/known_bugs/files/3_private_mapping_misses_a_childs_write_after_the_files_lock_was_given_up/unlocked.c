#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **words) {
    int log = open("data", O_WRONLY | O_CREAT | O_APPEND, 0600), file = open("data", O_RDONLY);
    if (write(log, "a", 1) != 1) return 3;
    volatile char *view = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, file, 0);
    close(file);
    struct flock take = {.l_type = F_WRLCK}, give = {.l_type = F_UNLCK};
    if (count == 1 && (fcntl(log, F_SETLKW, &take) || fcntl(log, F_SETLK, &give))) return 3;
    if (system("printf b 1<>data")) return 3;
    printf("%c\n", *view);
}

/* Asks for a password, which libc reads from /dev/tty. */
#include "common.h"
int main(void) {
    const char *word = getpass("Password: ");
    ANSWER(!strcmp(word, "secret"), "it read \"%s\"", word);
}

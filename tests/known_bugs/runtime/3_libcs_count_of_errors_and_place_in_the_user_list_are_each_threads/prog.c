/* Threads take turns to report an error, and to read the next user. */
#include "common.h"
#include <error.h>
#include <pwd.h>
static char names[2][64];
static void *step(void *index) {
    error(0, ENOENT, "input %ld", (long)index);
    struct passwd *user = getpwent();
    NEED(user);
    strcpy(names[(long)index], user->pw_name);
    return 0;
}
int main(int argc, char **argv) {
    for (long i = 0; i < 2; i++) IS_CONTROL ? (long)step((void *)i) : join(spawn(step, i));
    ANSWER(error_message_count == 2 && strcmp(names[0], names[1]), "%u of 2 errors; users %s and %s", error_message_count, names[0], names[1]);
}

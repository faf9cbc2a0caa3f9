/* main reads an alias, and a thread uses it. */
#include "common.h"
#include <aliases.h>

static struct aliasent *alias;

static void *use(void *unused) {
    int is_right = alias->alias_members_len == 2 && !strcmp(alias->alias_name, "staff") && !strcmp(alias->alias_members[1], "bob");
    ANSWER(is_right, "it has %zu members", alias->alias_members_len);
    return unused;
}

int main(int argc, char **argv) {
    NEED(alias = getaliasent());
    if (IS_CONTROL) use(0);
    else join(spawn(use, 0));
}

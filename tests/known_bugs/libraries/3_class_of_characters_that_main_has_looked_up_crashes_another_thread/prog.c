/* `main` looks a class of characters up, and a thread uses it. The control keeps the "C" locale. */
#include "common.h"
#include <locale.h>
#include <wctype.h>

static wctype_t letters;

static void *check(void *unused) { ANSWER(iswctype('a', letters), "the thread asks whether 'a' is a letter"); return 0; }

int main(int argc, char **argv) {
    if (!(IS_CONTROL)) NEED(setlocale(LC_ALL, "C.UTF-8"));
    letters = wctype("alpha");
    join(spawn(check, 0));
}

/* Between two gates it turns a link in one step. */
#include "gate.h"

int main(void) {
    gate("one");
    if (system("ln -s model.2 next") || rename("next", "current")) return 3;
    gate("two");
    puts("turned");
}

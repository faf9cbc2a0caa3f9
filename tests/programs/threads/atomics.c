/* Contains an atomic instruction, which the command must warn of by the function's name. */
#include <stdatomic.h>

static atomic_int tickets;

__attribute__((noinline)) int take_ticket(void) { return atomic_fetch_add(&tickets, 1); }

int main(void) { return take_ticket(); }

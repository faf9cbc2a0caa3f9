#include <stdio.h>
#include <stdlib.h>

#ifdef __cplusplus
extern "C" {
#endif
/* A page that only libatomic's functions can reach. */
extern void *remote;
/* How many of those have been called since this was last asked, and with what memory order the last. */
int calls(void);
int last_order(void);
/* How many of them were stores of no bytes, since this was last asked. */
int edges(void);
/* Whether unwinding from the last one led to this return address. */
int last_came_through(void *caller);
#ifdef __cplusplus
}
#endif

#define CHECK(condition) ((condition) ? (void)0 : (fprintf(stderr, "line %d: %s\n", __LINE__, #condition), exit(1)))

/* A list whose nodes are allocated and freed inside sections, with the same values time after time. */
#include "common.h"

struct node { struct node *next; long value, check; };
static pthread_mutex_t mutexes[2] = {PTHREAD_MUTEX_INITIALIZER, PTHREAD_MUTEX_INITIALIZER};
static struct node *heads[2];
static long popped[2];

static void *work(void *number) {
    for (long i = 0; i < 400; i++) {
        int list = (i / 2 + (long)number) % 2;
        pthread_mutex_lock(&mutexes[list]);
        struct node *node = heads[list];
        if (i % 2 == 0) {
            heads[list] = malloc(sizeof *node);
            *heads[list] = (struct node){node, i % 3, 7 - i % 3};
        } else {
            CHECK(node->value + node->check == 7);
            popped[list] += node->value;
            heads[list] = node->next;
            free(node);
        }
        pthread_mutex_unlock(&mutexes[list]);
    }
    return NULL;
}

int main(void) {
    team(work);
    printf("%ld %ld, empty %d\n", popped[0], popped[1], !heads[0] && !heads[1]);
    return 0;
}

/* Mutexes that a thread takes many times running, and that others then want. Every total is known beforehand. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

enum { THREADS = 6, CELLS = 48, VISITS = 24, STAY = 40, ITEMS = 600 };

typedef struct Item { struct Item *next; long value; } Item;
typedef struct { pthread_mutex_t lock; long count, balance; Item *items; char padding[700]; } Cell;

static Cell *cells;
static pthread_barrier_t barrier;
static struct { pthread_mutex_t lock; pthread_cond_t filled; Item *items; } queues[THREADS / 2];

static void push(Item **list, long value) {
    Item *item = malloc(sizeof *item);
    *item = (Item){*list, value};
    *list = item;
}

static long pop(Item **list) {
    Item *item = *list;
    long value = item->value;
    *list = item->next;
    free(item);
    return value;
}

/* Frees what the cell's earlier visitors have left, and ends each stay with a transfer whose outer lock is let go first. */
static long wander(long me) {
    long net = 0;
    for (long visit = 0; visit < VISITS; visit++) {
        Cell *cell = &cells[(me * 7 + visit * 5) % (CELLS - 1)];
        for (long turn = 1; turn <= STAY; turn++) {
            pthread_mutex_lock(&cell->lock);
            cell->count++;
            if (turn <= STAY / 2 && cell->items) net -= pop(&cell->items);
            else push(&cell->items, turn), net += turn;
            pthread_mutex_unlock(&cell->lock);
        }
        pthread_mutex_lock(&cell[0].lock), pthread_mutex_lock(&cell[1].lock);
        cell[0].balance -= me;
        pthread_mutex_unlock(&cell[0].lock);
        cell[1].balance += me;
        pthread_mutex_unlock(&cell[1].lock);
        if (visit % 8 == 7) pthread_barrier_wait(&barrier);
    }
    return net;
}

static long pass_items(long queue, int is_producer) {
    long net = 0;
    for (long item = 0; item < ITEMS; item++) {
        pthread_mutex_lock(&queues[queue].lock);
        while (!is_producer && !queues[queue].items) pthread_cond_wait(&queues[queue].filled, &queues[queue].lock);
        if (is_producer) push(&queues[queue].items, item), net += item, pthread_cond_signal(&queues[queue].filled);
        else net -= pop(&queues[queue].items);
        pthread_mutex_unlock(&queues[queue].lock);
    }
    return net;
}

/* The first pairs are neighbours, and the second are not. */
static void *work(void *number) {
    long me = (long)number, net = wander(me);
    net += pass_items(me / 2, me % 2);
    pthread_barrier_wait(&barrier);
    return (void *)(net + pass_items(me % (THREADS / 2), me < THREADS / 2));
}

int main(void) {
    pthread_t threads[THREADS];
    long net = 0, count = 0, weighted = 0;
    cells = calloc(CELLS, sizeof *cells);
    for (int i = 0; i < CELLS; i++) pthread_mutex_init(&cells[i].lock, NULL);
    for (int i = 0; i < THREADS / 2; i++) pthread_mutex_init(&queues[i].lock, NULL), pthread_cond_init(&queues[i].filled, NULL);
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (int i = 0; i < THREADS; i++) {
        void *own;
        pthread_join(threads[i], &own);
        net += (long)own;
    }
    for (int i = 0; i < CELLS; i++) {
        count += cells[i].count, weighted += i * cells[i].balance;
        while (cells[i].items) net -= pop(&cells[i].items);
    }
    printf("net %ld, count %ld, weighted %ld\n", net, count, weighted);
}

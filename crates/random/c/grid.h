/* What a generated solver is made of. It defines `grid` and `loops`, and says who runs which iteration. */
#include "pattern.h"

enum { Z, Y, X, AXES };

/* Each axis is cut into bands: two at each wall, a thin one inside, and the two between. */
enum { BANDS = 7, ARRAYS = 5 };

typedef struct {
    int cuts[AXES][BANDS + 1];
    int cell_bytes;
    int rotating; /* so many arrays take turns in the first roles */
    int skew;     /* bytes by which an array begins after its block */
    int steps, image_bytes;
    Pattern patterns[ARRAYS];
} Grid;

typedef struct {
    int role;
    uint8_t bands[AXES]; /* a bit for each */
    int reach;           /* a read also looks so far to each side, along the loop's axis */
} Access;

typedef enum { LOOK, STORE, FREE_AND_CALLOC, FREE_AND_MALLOC } Effect;

/* Iteration i of a loop touches one slice across `axis`. */
typedef struct {
    int first_step, last_step, every;
    int axis, first, count;
    int drift; /* if not 0, the slices move on by one iteration every so many steps */
    bool backwards;
    Effect effect;
    Access target, sources[2];
} Loop;

extern const Grid grid;
extern const Loop loops[];
extern const int loop_count;

void set_up(void);
void mark_arrays_as_scratch(void);
bool is_due(int loop, int step);

/* Checks what an iteration reads, and stores what it writes. It gives a weight, which grows with `step` and `i`. */
long visit(int loop, int step, long i);

/* Gives the target of a loop another block. */
void replace(int loop, int step);

/* Checks and rewrites an image, as a thread that adds its own to it would. The caller holds a lock. */
void stack_image(void);

/* A place of its own for each iteration's weight. */
long *trace(int loop, int step, long i);

void expect_sum_so_far(int loop, int step, long sum);
void expect_last_weight(int loop, int step, long weight);
void expect_traces(int loop);

/* Checks every array, and says that all was right. */
void finish(void);

/* lockclock: shared memory across a cluster, through plain loads and stores.
 *
 * Link with -llockclock, and start with `lockclock run --ranks N -- PROGRAM`. The N ranks share named
 * regions. The mutexes, condition variables and barriers in a region are the ordinary pthread_ ones, and
 * all zeroes is a valid mutex or condition variable. docs/reference/MEMORY_MODEL.md says who sees a write, and when.
 */
#ifndef LOCKCLOCK_H
#define LOCKCLOCK_H

#include <stddef.h>

#ifdef __cplusplus
extern "C" {
#endif

/* This process's rank: 0 .. ranks - 1. */
int lockclock_rank(void);

/* How many ranks the job started with. */
int lockclock_ranks(void);

/* 0 once that rank is known dead, so that nothing more of it can be saved, or if there is no such rank. */
int lockclock_alive(int rank);

/* The region of that name: zeroed at first, aligned to a page, and at the same address in every rank.
 * On failure, NULL and errno: ENOMEM if it does not fit in --memory; EINVAL if name is NULL or not UTF-8,
 * or if bytes is 0 or not what the region was made with. */
void *lockclock_region(const char *name, size_t bytes);

/* Like lockclock_region, with names of its own, but a job started with --resume finds it zeroed again, perhaps at
 * another address. It suits wavefields, and all else that concerns only the present ranks. */
void *lockclock_scratch(const char *name, size_t bytes);

/* Lets the whole pages of this shared memory stay on the caller's machine, with no second copy, for the rest of
 * the job. That matters only with --on-failure continue or --data. If the machine dies they are lost, and touching
 * one stops the job. A page that a section later writes is safe again. A threads program may declare this weak. */
void lockclock_mark_scratch(const void *start, size_t bytes);

/* Waits for all living ranks. Returns 0, or EOWNERDEAD for all if a rank died since the last one. */
int lockclock_barrier(void);

/* Says that the program can go on without a worker that has died, and is no sign of ranks. Until it is called,
 * a thread's death ends the job even under --on-failure continue. A rank's then gives the job a status other than
 * 0, unless some rank has called this or lockclock_alive. A program that must also run without the library may
 * declare it weak, or find it with dlsym. */
void lockclock_handles_deaths(void);

/* The messages between machines that the caller has had to wait for, one after another, since it last called this:
 * two for each round trip, including those of the threads that it has waited for. The first call begins to count, and
 * gives 0. One worker of a job may call it. It is no sign of ranks, and may be declared weak. */
unsigned lockclock_hops(void);

#ifdef __cplusplus
}
#endif

#endif

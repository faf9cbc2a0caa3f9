/* Short scenes for the rules of the memory model: scenes NAME */
#include "scene.h"

#include "scenes_deaths.h"
#include "scenes_steps.h"
#include "scenes_stills.h"
#include "scenes_sharing.h"
#include "scenes_teams.h"
#ifdef THREADS
#include "scenes_threads.h"
#include "scenes_atomics.h"
#include "scenes_processes.h"
#else
#include "scenes_ranks.h"
#endif

/* Short scenes for the rules of the memory model: scenes NAME */
#include "scene.h"

#include "scenes_deaths.h"
#include "scenes_steps.h"
#include "scenes_stills.h"
#include "scenes_sharing.h"
#ifdef THREADS
#include "scenes_threads.h"
#else
#include "scenes_ranks.h"
#endif

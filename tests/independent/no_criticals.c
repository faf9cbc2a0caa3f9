/* Stands in for libgomp's locks, and excludes nobody. */
void GOMP_critical_start(void) {}
void GOMP_critical_end(void) {}
void GOMP_atomic_start(void) {}
void GOMP_atomic_end(void) {}

/* Makes an atomic addition a load, a pause and a store. */
#define __atomic_fetch_add(word, more, order) ({ uint64_t old = *(word); usleep(10); *(word) = old + (more); old; })

// Built three times: as a plain library, as a marked one, and with -DPROGRAM. Both libraries have the same inline functions.
#include "spy.h"
#include <atomic>

struct Flag {
    virtual bool is_set() { return static_cast<std::atomic<bool> *>(remote)->load(); }
};

inline int &shared_count() {
    static int count;
    return count;
}

#ifdef PROGRAM
bool marked();
int replaceable() { return 2; }

int main() {
    CHECK(!marked() && calls() == 1 && shared_count() == 2);
}
#else
int replaceable() { return 1; }

bool NAME() {
    shared_count() += replaceable();
    return (new Flag)->is_set();
}
#endif

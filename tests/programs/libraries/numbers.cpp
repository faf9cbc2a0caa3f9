// Built as several plugins. All have one counter between them, but each has its own function, unless an earlier is global.
inline int &counter() {
    static int count;
    return count;
}

extern "C" int provided();
extern "C" int helper() { return NUMBER; }
extern "C" int take() { return 10 * ++counter() + helper(); }
#if NUMBER == 1
extern "C" int borrow() { return provided(); }
#elif NUMBER == 3
extern "C" int provided() { return 42; }
#endif

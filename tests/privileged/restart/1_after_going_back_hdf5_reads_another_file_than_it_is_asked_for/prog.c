/* Makes a stack and three shots, adds them up with the stack open throughout, and removes them. */
#include "common.h"
#include <hdf5.h>

#define PARTS 4

static void step(const char *name) { fprintf(stderr, "at %s\n", name); await(name); }
static char *name_of(int part) { static char name[40]; sprintf(name, part ? "disk/shot%d.h5" : "disk/stack.h5", part); return name; }

static int value_in(hid_t file) {
    int value = 0;
    hid_t set = H5Dopen2(file, "image", H5P_DEFAULT);
    NEED(set >= 0 && H5Dread(set, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value) >= 0);
    H5Dclose(set);
    return value;
}

int main(void) {
    for (int part = 0, value = 1; part < PARTS; part++, value *= 10) {
        hid_t file = H5Fcreate(name_of(part), H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
        hid_t set = H5Dcreate2(file, "image", H5T_NATIVE_INT, H5Screate(H5S_SCALAR), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
        NEED(H5Dwrite(set, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value) >= 0);
        H5Dclose(set), H5Fclose(file);
    }
    hid_t first = H5Fopen(name_of(0), H5F_ACC_RDONLY, H5P_DEFAULT);
    step("one");
    int stack = value_in(first);
    for (int part = 1; part < PARTS; part++) {
        hid_t file = H5Fopen(name_of(part), H5F_ACC_RDONLY, H5P_DEFAULT);
        stack += value_in(file);
        H5Fclose(file);
    }
    H5Fclose(first);
    for (int part = 0; part < PARTS; part++) NEED(!remove(name_of(part)));
    step("two");
    ANSWER(stack == 1111, "the stack of 1, 10, 100 and 1000 is %d", stack);
}

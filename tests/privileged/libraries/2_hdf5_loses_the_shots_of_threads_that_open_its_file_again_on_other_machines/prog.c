/* main keeps the output open. Each thread opens it again by name, as HDF5 allows, and adds a data set for each of its shots. */
#include "common.h"
#include <hdf5.h>

#define SHOTS 6

static void put(int shot) {
    char name[20];
    int value = 100 + shot;
    hid_t file = H5Fopen("image.h5", H5F_ACC_RDWR, H5P_DEFAULT);
    if (file < 0) ANSWER(0, "H5Fopen failed for shot %d", shot), exit(3);
    sprintf(name, "shot%d", shot);
    hid_t set = H5Dcreate2(file, name, H5T_NATIVE_INT, H5Screate(H5S_SCALAR), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    if (H5Dwrite(set, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value) < 0 || H5Dclose(set) < 0 || H5Fclose(file) < 0)
        ANSWER(0, "HDF5 could not write shot %d", shot), exit(3);
}

int main(void) {
    hid_t file = H5Fcreate("image.h5", H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
    NEED(file >= 0 && H5Fflush(file, H5F_SCOPE_GLOBAL) >= 0);
#pragma omp parallel for ordered schedule(static, 1) num_threads(3)
    for (int shot = 0; shot < SHOTS; shot++)
#pragma omp ordered
        put(shot);
    NEED(H5Fclose(file) >= 0);

    int good = 0;
    H5Eset_auto2(H5E_DEFAULT, NULL, NULL);
    file = H5Fopen("image.h5", H5F_ACC_RDONLY, H5P_DEFAULT);
    for (int shot = 0, value; shot < SHOTS; shot++) {
        char name[20];
        sprintf(name, "shot%d", shot);
        hid_t set = H5Dopen2(file, name, H5P_DEFAULT);
        good += set >= 0 && H5Dread(set, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value) >= 0 && value == 100 + shot;
    }
    ANSWER(good == SHOTS, "the file has %d of %d shots", good, SHOTS);
}

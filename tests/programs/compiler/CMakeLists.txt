# A program in all three languages, with a static library, a shared one, OpenMP and link-time optimisation.
cmake_minimum_required(VERSION 3.16)
project(mixed C CXX Fortran)

include(CheckIPOSupported)
check_ipo_supported(LANGUAGES C)
find_package(OpenMP REQUIRED COMPONENTS Fortran)

file(WRITE ${CMAKE_BINARY_DIR}/one.c "int one(void) { return atoi(\"1\"); }\n")
file(WRITE ${CMAKE_BINARY_DIR}/two.cpp "extern \"C\" int two() { return 2; }\n")
file(WRITE ${CMAKE_BINARY_DIR}/show.f90 "subroutine show(n) bind(c)\n!$omp critical\nprint '(i0)', n\n!$omp end critical\nend\n")
file(WRITE ${CMAKE_BINARY_DIR}/main.cpp "extern \"C\" int one(), two(), show(int *); int main() { int n = one() + two(); show(&n); }\n")

add_library(one STATIC one.c)
target_precompile_headers(one PRIVATE <stdlib.h>)
add_library(two SHARED two.cpp)
add_library(show STATIC show.f90)
target_link_libraries(show OpenMP::OpenMP_Fortran)
add_executable(mixed main.cpp)
target_link_libraries(mixed one two show)
set_target_properties(one mixed PROPERTIES INTERPROCEDURAL_OPTIMIZATION ON)

#include <iostream>
#include <sstream>

extern "C" int length_of_name(int shot) {
    std::ostringstream name;
    name << "shot" << shot;
    return name.str().size();
}

#pragma once

#include <stdexcept>

namespace wabp {

/// Invalid user input. The message names the file, line and value. Programs exit with status 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace wabp
